# A PostgreSQL handler that had only locked rows could not reject

New. Fixed.

Found by an independent tester of the clients, on real processes.

## How it showed
A handler ran `SELECT .. FOR UPDATE` without a key or unlocked, and rejected. Its transaction was vetoed, although it had written nothing. So it was if a statement had the word "notify" anywhere.

## The cause
A row's lock gives a transaction an id, as a write does. Only for a keyed statement could the adapter tell them apart.

## The fix
A rejection now goes by PostgreSQL's counts of changed rows, the catalog's included (`postgres/changes.rs`). Those may include earlier transactions', so they are noted before the first statement that is not keyed.
A transaction that has really notified is still vetoed, at its vote.

The vote does not go by the counts, since a write that they missed would commit too soon. So such a reader is still prepared.

## What it costs
One more query in a transaction that has a statement which is not keyed, unless it has already written by a key. A write that was undone counts as one, and so do an update that joins a row to its old value and finds none, and any function that names `pg_logical_emit_message`.

## Tests
`a_handler_that_has_only_locked_rows_may_reject`. `but_not_one_that_has_written_in_any_way` guards the other side.

## An independent check
On real processes, the first reproducer passes. Of 39 ways to write and then reject, each tried in four forms, 37 were always vetoed. As of b7ef3f74 these let half a call commit, which the version before did not:
- Under `REPEATABLE READ`, the handler writes to a partition that was made after its snapshot. That table's count is not seen.
- Another session drops a table whose count an earlier transaction had left on the connection, and the handler writes as many rows elsewhere. The sums are then equal.
- A superuser's handler turns `track_counts` off.

Also since then, 12 of 44 cancelled statements aborted as `vetoed` and not as `timeout`, against none of 31 before. By reading, the query that shares their round trip fails too, and its error is seen first.
In both versions a `WITH HOLD` cursor over a function that writes gets past a rejection. With the fix it was also seen to commit although its transaction aborted.
