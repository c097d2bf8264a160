---
state: fixed
---
# The PostgreSQL proxy refused `ROLLBACK TO`, so no nested block of a driver or an ORM could outlive an error

Found by an independent check.

## The cause
`ROLLBACK TO` frees the locks taken since the savepoint, although the client has seen what they covered. An error frees them sooner still.

## The fix
The adapter keeps those rows and tables locked by itself, and their writers wait there. An error reaches the client only once its cause is locked, and the statement has failed again: the row for a duplicate key or a check, and otherwise the tables.

To take PostgreSQL's locks again was judged on paper. A writer in the queue would always get in between.

## What it costs
Sessions that bypass the adapter do not wait for those locks. Two transactions that each undo a read of a row, and then write it, deadlock. All calls of a transaction share its savepoints, so `ROLLBACK TO` is vetoed if another has come between.

## Tests
Those of `proxy/savepoints.rs`. The generated scripts now have savepoints too.
