---
state: bound
---
# A PostgreSQL table that is emptied and filled from an older dump is served without its later commits

Found by an independent check. The rule: whatever another client writes to your tables stands, old rows included, so stop the service and restore whole databases.

## The cause
`pg_restore --data-only -t` keeps the table's id, and leaves `amalgam_commits` alone. To the adapter that is a write by another session.

## Why it is a bound
A commit has changed a price from 5 to 6. In one history, an operator empties the table and loads yesterday's dump by mistake. In the other, the nightly import of the price list empties it, and loads a list in which the price is 5 again. PostgreSQL gets the same statements, and ends with the same bytes. The service must go on in the second, since other sessions may write its tables.

That was played on PostgreSQL 15 and 18, with `pg_restore --data-only` in one history and `COPY` in the other. Both left the same row, and the same kinds of record for it in the write-ahead log, in the same order. Only the loader's name differs, and that is gone when it disconnects.
`TRUNCATE` gives the table a new file, by which both could be refused. But that would stop the service after each such import, which the adapter cannot carry for lack of `COPY`. And it would miss `DELETE`, after which the file was the same.

A trigger that guards each table would refuse the import too, and `pg_restore --disable-triggers` passes one.

In both, PostgreSQL still has the commit, and a later one has overwritten it. A table that is dropped and made anew [is noticed](postgres-restored-table-goes-unnoticed.md), and so is a load that includes `amalgam_commits`.

## Tests
`old_rows_that_another_client_writes_to_a_table_stand`.
