---
state: fixed
---
# A transaction that had locked a table was turned away from the queue that waited for it

New.
Found by the independent check of [another fix](postgres-rows-thrash.md).

## How it showed
A transaction with tries to spare scanned a table, and writers of one row queued behind it. When it then wrote that row, it was aborted as `overload`, although it would not have waited.

## The cause
[A row's queue](postgres-rows-thrash.md) knew only of those who had locked the row by its key.

## The fix
Before it turns anybody away, the adapter asks whether that transaction keeps writers out of the table. One that has only the row, and not by its key, can still be turned away and must try again.

## What it costs
One look at `pg_locks` for each refusal.

## Tests
`nor_is_one_that_has_locked_its_table`.

## An independent check
Its test passed again. By reading, the modes that it asks for are exactly those that keep a writer out.
