---
state: fixed
---
# The adapter's own query fixed a snapshot before the handler's first, which then missed an acknowledged commit

New.

Found by an independent tester of the clients, on real processes.

## How it showed
Under `REPEATABLE READ`, a handler began with an unlocked `SET`. Another transaction committed and was acknowledged. The handler's first query then read the old value.

## The cause
Any unlocked statement counted as one that may have written. So the adapter's own queries followed it in the same transaction, and the first of those took the snapshot. So did the query that follows a rejection.

## The fix
`SET`, `RESET`, `SHOW` and `LOCK` write nothing, locked or not, and no query follows them. Nor does one follow a rejection if no statement may have written.

A second tester found the same after an unlocked `SAVEPOINT` or `SET CONSTRAINTS`. So until something may have been written, no query follows any statement for which PostgreSQL takes no snapshot.

## What it costs
Nothing.

## Tests
`an_unlocked_setting_or_a_rejection_takes_no_snapshot` and `nor_does_any_other_statement_for_which_postgres_takes_none`.

## An independent check
On real processes, the first reproducer passes, and so do `LOCK` and a rejection after `SHOW`. But as of b7ef3f74 an unlocked `SAVEPOINT` or `SET CONSTRAINTS` takes the snapshot, and the first query then misses an acknowledged commit.
The version before did not, for a transaction that ran alone, and nor does PostgreSQL by itself. The cause is the count of changed rows, which is now read before such a statement.

Another tester has checked the second fix on real processes. The first query was fresh after `SET`, `SHOW`, `LOCK`, `SAVEPOINT`, `RELEASE` and `SET CONSTRAINTS`.
No write passed for such a statement, whether behind comments or after a semicolon.
