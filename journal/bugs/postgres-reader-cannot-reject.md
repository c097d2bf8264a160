---
state: fixed
---
# A PostgreSQL handler that has only locked rows cannot always reject

New.

Found by an independent tester of the clients, on real processes.

## How it shows
A handler runs `SELECT .. FOR UPDATE` without a key or unlocked, or a keyed `SELECT` and an unlocked one, and rejects. Its transaction is vetoed, although it has written nothing.
So it is if a statement has the word "notify" anywhere and one is unlocked. Nothing is lost, and nothing wrong commits.

## The cause
A row's lock gives a transaction an id, as a write does. Only for a keyed statement can the adapter tell them apart.

## What was tried
A rejection went by PostgreSQL's counts of changed rows, summed over all tables before and after. That [let half a call commit](postgres-counts-miss-a-write.md), which is worse, so it was undone.
Going by the locks on tables was not built: by reading, a change to the catalog, such as a `GRANT`, keeps none.

One part is kept. The word "notify" alone no longer turns a rejection into a veto, since a transaction that has really notified is vetoed at its vote.

## The fix
Each statement's own counts, and the catalog's, say whether it may have changed a row. At a rejection, that must also show in a lock on a table, or in the catalog's counts. A `DO` block, or code that may emit a message for logical decoding, still passes for a write once the transaction has an id. It costs one query at such a rejection.

## Tests
`a_handler_that_has_only_locked_rows_may_reject` shows the fix. `a_keyed_reader_may_reject_whatever_its_columns_are_called` shows what is kept, and `but_not_one_that_has_written_in_any_way` guards the other side.
