---
state: fixed
---
# A guardian's restart aborted its ward's work if the other guardians' disks were slow

Found by the simulator, with seed 37384325434656.

## How it showed
One guardian of five was replaced, while a service that moved every 64 ms kept the disks of the other four behind. Half a second later the ward ended its term, and a transaction among well hosts aborted as `failure`. Nothing was lost.

## The cause
A guardian that restarts counts again only once the others have forced an entry. If that takes 500 ms the ward begins a new term, in which the restarted one counts at once. It did so even when that guardian could not have completed a quorum.

## The fix
The ward gives its term up only if the masked guardians are all that a quorum lacks. Otherwise it looks again 500 ms later.

## Tests
`a_guardian_that_restarts_while_the_others_disks_are_slow_costs_no_term`.
