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
One more query in a transaction that has a statement which is not keyed, unless it has already written by a key. A write that was undone counts as one, and so does any function that names `pg_logical_emit_message`.

## Tests
`a_handler_that_has_only_locked_rows_may_reject`. `but_not_one_that_has_written_in_any_way` guards the other side.
