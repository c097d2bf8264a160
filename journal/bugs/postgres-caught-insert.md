---
state: fixed
---
# A row that a function found by failing to insert it was not locked

New.
Found by the independent check of [another fix](postgres-reads-show-a-mix.md).

## How it showed
A function caught `unique_violation`, and so relied on a row that another transaction could then delete.

## The cause
The check of a unique key is no scan, and the insert's lock goes with its error.

## The fix
An insert counts as a read of its table in a `DO` block, and in any statement that is not plain if some function of the database may catch such an error. PostgreSQL does not tell failed inserts from others.

## What it costs
In a database with such a function, an insert that is not plain locks its table, and so do those of triggers.

## Tests
`a_row_that_a_function_finds_by_failing_to_insert_it_is_locked`.

## An independent check
By reading only, also for a caught error of an `UPDATE` or of a foreign key, which count as scans anyway. Nothing was found.
