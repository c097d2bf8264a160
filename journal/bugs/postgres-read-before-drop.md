---
state: fixed
---
# A function that copied a table and then dropped it lost a committed row

New.
Found by the independent check of [another fix](postgres-read-before-truncate.md).

## How it showed
The function copied the rows without the writer's, waited for that writer at its `DROP TABLE`, and then dropped the row that had just been committed.

## The cause
The adapter looks in the catalog for the tables that a statement has read, and a dropped one is no longer there.

## The fix
A dropped table is found by its lock, and passes for read. So the statement is undone and run again under that table's lock, unless other sessions never saw the table.

## What it costs
A statement that drops a table runs twice, unless `LOCK` comes first, and takes the right to lock that table.

## Tests
`nor_does_one_that_copies_a_table_and_then_drops_it`.

## An independent check
A function that drops only the index by which it read [got past it](postgres-reads-that-no-count-shows.md), and that is fixed. A materialized view was tried too, and cannot change under its reader. Dropped partitions and renamed tables were checked by reading only.
