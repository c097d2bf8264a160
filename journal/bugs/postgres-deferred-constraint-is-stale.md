---
state: fixed
id: W4
---
# A deferred constraint missed an acknowledged commit

W4.
Found by the independent reviews of `7223469`.

## How it showed
A parent row was committed and acknowledged, and its `COMMIT PREPARED` was late. A child that voted only then was vetoed for a broken foreign key.

## The cause
The check ran within `PREPARE`, which did not wait for what had been voted for.

## The fix
Deferred constraints are checked in a savepoint before `PREPARE`, now in [a last call](postgres-deferred-constraint-sees-a-mix.md). If one fails while a promise is open, the vote waits for that and checks again. Two votes may be waiting for each other on
different hosts, so [the detector sees that wait](cycle-through-a-deferred-constraint.md). Every locking statement treats its errors in the same way.

## Tests
`a_deferred_constraint_sees_an_acknowledged_commit`, the first reproducer, and `no_constraint_fails_for_want_of_what_may_have_been_acknowledged`.

## An independent check
By reading, a check cannot pass on what is stale, since it waits for the locks of a prepared parent or child, and one that fails is repeated. Its tests passed again after the check had moved into the last call. That is [not true of a user's trigger](postgres-deferred-trigger-is-stale.md), which is fixed.
