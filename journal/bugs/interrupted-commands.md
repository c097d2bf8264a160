---
state: fixed
id: H15
---
# Commands that were interrupted left wrong advice, or could not be run again

H15.
Found by the independent reviews of `7223469`.

## How it showed
After a `remove` that gave up, `drain` said that the host took calls, and it did not. An `add` that had failed after its decree said that the address was taken. `regroup` was refused while its last move settled.

## The cause
Each took the state that an interrupted command leaves for something else.

## The fix
`drain` lets calls in again. `add` completes a host of the same address and domain that has surely never run, and voids any earlier directory of it first. `regroup` waits for replicas whose hosts answer.

## Tests
`a_drain_after_a_removal_that_gave_up_lets_calls_in_again` and `an_add_that_failed_half_way_is_completed_by_the_next`. The first reproducer passes. The wait of `regroup` has `a_regrouping_waits_for_a_replica_that_is_catching_up`.

## An independent check
The first reproducer was run again, and passes. The upgrade from version 4 of the peers' protocol was tried as installing.md now describes it, under load, after SIGTERM and after a kill, with one, three and four replicas, and with a host that stayed down. No commit was lost.
