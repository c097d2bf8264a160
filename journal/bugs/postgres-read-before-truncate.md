---
state: fixed
---
# A function that copied a table and then emptied it lost a committed row

New.
Found by the independent check of [another fix](postgres-reads-show-a-mix.md).

## How it showed
The function copied the rows without the writer's, waited for that writer at its `TRUNCATE`, and then removed the row that had just been committed.

## The cause
A table that the statement itself had locked in `ACCESS EXCLUSIVE` mode passed for locked, although the read had come first. That exception was meant for tables that the statement makes.

## The fix
Such a statement is undone and run again under the table's lock, like any other. The exception is only for a table that other sessions cannot see yet.

## What it costs
A statement that alters a table and scans it runs twice, unless `LOCK` comes first.

## Tests
`a_function_that_copies_a_table_and_then_empties_it_loses_no_commit`.

## An independent check
The same function with `DROP TABLE` in place of `TRUNCATE` [still lost the row](postgres-read-before-drop.md), which is now fixed.
