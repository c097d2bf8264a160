---
state: fixed
---
# A stall at hot keys can turn away owners that do not retry, if its backlog lasts for over a second, or if the keys are PostgreSQL's

Found by reading, and then played in the simulator.

## How it showed
Sixteen hosts get 800 transactions a second, and every fsync takes 100 ms for two seconds. 603 owners without retries got `overload`.

## The cause
Such owners [wait to begin](../pacing-owners.md) for a second at most. Then full queues turn them away. PostgreSQL's queues always do.

## The fix
A stall differs from keys that are past their limit: in a stall, even tries that meet no full queue are slow. Up to 3 s of such time no longer count towards the second after which owners are turned away.

Beyond that they are refused, since they cannot wait for more than half of their timeout. PostgreSQL's queues still refuse them at once if the lock is overloaded, as [the manual](../../docs/architecture.md#under-load) says.

## Tests
`a_long_stall_at_hot_keys_turns_no_owner_away_that_cannot_yield`. `past_the_limit_of_its_keys_a_fleet_refuses_early` still passes.
