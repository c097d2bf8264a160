# Many servers that lie about the same callers can keep their cycle standing

S5. Open.

## How it showed
If the members of a cycle have all called several hostile servers, which have invented waits for them half a second beforehand, the cycle may end late or as `timeout`. One such server is enough while
an honest server of the cycle has itself just been late with a check of old waits, or has had to deny one.

## The cause
A sweep accuses a victim of one cycle in each [look](bug-a-called-server-can-shield-a-cycle.md), and so may expose only one liar. Each is left out for 3 s, and they take turns. The second case is reasoned: the honest server is left out along with the liar.

## The fix
None was built. To leave a server out for longer only takes more liars, and makes the second case likelier. To ask every server about a sample of its waits is no cure, since a liar can say yes to those.
Left to try: to doubt all the servers of one user together, which the core cannot tell yet.
Or to ask each server about all its lasting waits at a steady pace, and answer confirmations from those checks alone. A liar could then not tell which check to deny. That changes what servers are asked.

The liars gain little. Any one of them could abort the same transactions by a veto, or hold them until their deadlines by never replying.

## Tests
`nor_do_many_that_take_turns` is expected to fail.
