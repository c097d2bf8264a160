---
state: fixed
---
# A transaction in doubt held up unlocked PostgreSQL statements with a function, and all statements after a restart

Found by an independent check.

## The cause
The adapter did not know what a function would read, what an unlocked statement had written, or what an earlier run's vote had. After a restart even locking statements waited, for want of that vote's claims.

## The fix
- Beside a late commit, an unlocked statement is tried in a savepoint. Its locks and counts show its tables. If a late commit has written one, it is undone, waits for that commit alone, and runs again.
- An unlocked writer's tables are those on which it has a writer's lock at its vote.
- Each vote logs the ids of its tables, in a record that earlier versions skip.

The 200 ms count from the vote, and no longer anew for each statement.

All must still wait for a change to the catalog. So must a statement that cannot be undone or watched: at `REPEATABLE READ`, with a cursor or `dblink`, or a deferred trigger under `with_unlocked_reads`.

## What it costs
One more small record for each vote, in the same force. A statement beside a late commit takes about ten more round trips, and its transaction gets no parallel workers.

## Tests
`a_transaction_in_doubt_holds_up_no_function_that_reads_other_tables` and `a_transaction_that_an_earlier_run_left_in_doubt_holds_up_only_its_tables`.
