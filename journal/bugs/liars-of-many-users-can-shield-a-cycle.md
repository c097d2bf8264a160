# Servers of many users that lie about the same callers can keep their cycle standing

S5. Open.
Found while S5, which an independent review had reported, was being fixed and checked.

## How it showed
If the members of a cycle have all called hostile servers of several local users, which have invented waits for them half a second beforehand, the cycle may end late or as `timeout`. One such server is enough while
an honest server of the cycle has just been late with a check of old waits, or has had to deny one.

## The cause
A sweep may expose only one liar, which is then left out for 3 s. [Those of one user are doubted together](many-liars-can-shield-a-cycle.md), but users can still take turns. The second case is reasoned: the honest server is left out along with the liar.

## The fix
None was built. To leave a user out for longer only takes more users, and makes the second case likelier. To accuse a victim of a cycle through each server is no cure, since liars can put all of them in every cycle, and let one deny it.
Left to try: to ask each server about all its lasting waits at a steady pace, and answer confirmations from those checks alone. That changes what servers are asked, which is public.

The liars gain little. Any one of them could abort the same transactions by a veto, or hold them until their deadlines by never replying.

## Tests
`nor_do_those_of_many_users` is expected to fail.
