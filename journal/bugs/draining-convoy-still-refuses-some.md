---
state: fixed
---
# A draining convoy can still turn away some owners under a light load

New.

## How it showed
With no fault, on an idle machine, ten locks are each held for 4 s while 300 owners queue for each. Chains and deadlocks run beside them.
In one seed of three, 34 members of one convoy were aborted as `overload`, in the 0.6 s after its holder let go. `867efd1f` turned away nobody in those seeds. No data was lost.

## The cause
A queue counted as a convoy if the first newcomer after its first hand-over had many turns before its own. A reader shares the turn of a reader near the front, so to it the queue looked short.
A fifth of these convoys' members read. This was found by reading the code and shown in a unit test. The audit's failed run was not traced.

## The fix
The number of waiters at the first hand-over decides. And a queue that is not taken for a convoy now [slows such owners down](../pacing-owners.md) before it refuses any.

## Tests
`a_convoy_is_spared_although_the_first_to_join_it_as_it_drains_shares_an_early_turn`, and
`scripts/audit --seed 21 --only convoys_and_chains`
