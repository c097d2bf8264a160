---
state: fixed
---
# A read by an index that was then dropped, or by a row's address, took no lock

New.
Found by the independent check of [another fix](postgres-read-before-drop.md).

## How it showed
A function deleted rows by an index and then dropped the index. It waited for a writer at the drop, and had missed that writer's row. And after an unlocked read of a table, a `SELECT` by `ctid` left its row free to change.

## The cause
The adapter learns what a statement has read from new locks and from counts of scans. A dropped index takes its count along, and a read by address is counted as no scan.

## The fix
A table passes for read if the statement has locked it for a change of its shape, or has fetched its blocks and inserted nothing.

## What it costs
A statement that alters or empties a table runs twice, unless `LOCK` comes first.

## Tests
`nor_does_one_that_reads_by_an_index_and_then_drops_that` and `a_row_that_is_read_by_its_address_is_locked`.

## An independent check
A read by address still took no lock [beside an insert into the same table](postgres-address-beside-an-insert.md), whether it was in the statement, a view or a function. That is fixed.
