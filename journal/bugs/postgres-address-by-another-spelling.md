---
state: fixed
---
# A read by address beside an insert took no lock if it was escaped, or run by text search

New.
Found by the independent check of [another fix](postgres-address-beside-an-insert.md).

## How it showed
After an unlocked read of a table, an `INSERT` copied one of its rows by `U&"ct\0069d"`, or through a query that it gave to `ts_stat`. That row stayed free to change.

## The cause
[Such a read is known by its words](postgres-address-beside-an-insert.md), and those were not among them.

## The fix
A name with escapes counts too, and so do `ts_stat` and `ts_rewrite`, which run a query. What an extension's function does in C is still not looked into.

## Tests
Five more cases in `so_is_one_that_is_read_beside_an_insert_into_its_table`, each of which failed before. None of them uses `ts_rewrite`.

## An independent check
The list of functions was compared with PostgreSQL 15's catalog. The same functions still read without a lock [from a default or a check](postgres-default-runs-a-query.md), and `cursor_to_xml` led to
[skipped rows](postgres-function-moves-a-cursor.md). Both are fixed.
