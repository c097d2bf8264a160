---
state: open
kind: delay
---
# A stall at hot keys can turn away owners that do not retry, if its backlog lasts for over a second, or if the keys are PostgreSQL's

Found by reading, and then played in the simulator.

## How it showed
Sixteen hosts get 800 transactions a second, and every fsync takes 100 ms for two seconds. 603 owners without retries got `overload`.

## The cause
Such owners [wait to begin](../pacing-owners.md) for a second at most. Then full queues turn them away. PostgreSQL's queues always do.

## The fix
None was built. After a second, a stall looks like keys that stay past their limit, where owners must be refused early. `past_the_limit_of_its_keys_a_fleet_refuses_early` demands that.

## Tests
`a_long_stall_at_hot_keys_turns_no_owner_away_that_cannot_yield` is expected to fail.
