# A server that lies about its own callers can keep their cycle at other servers standing

S5. Open.

## How it showed
A hostile server that is still being called by the members of a cycle, or takes part in them, can have that cycle end as `timeout` instead of `deadlock`. It invents a shorter cycle for each, denies it when asked, and reports it anew.

## The cause
A victim is accused of one cycle in each sweep. A server is disbelieved only if it leaves unchanged what it has denied, since honest servers deny and change waits all the time.

## The fix
None was built. To hide every server that denies often would hide the honest ones in a gridlock, where sweeps matter most. A sweep could first choose victims without such servers' waits, and then with them.
That is left to try, but is not enough alone: by answering slowly the liar can also fill a victim's three places for confirmations.

The liar gains little. By never replying it could hold the same transactions, and all who wait for them, until the same deadline.

## Tests
`a_server_that_renews_what_it_denies_keeps_no_cycle_of_its_callers_standing`.
