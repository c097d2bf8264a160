# A PostgreSQL table that is emptied and filled from an older dump is served without its later commits

Found by an independent check. Open.

## The cause
`TRUNCATE` and `pg_restore --data-only -t` keep the table's id, and leave `amalgam_commits` alone. To the adapter that is a write by another session.

## Why it is open
A table that is dropped and made anew [is noticed](postgres-restored-table-goes-unnoticed.md). To go by its file too would stop the service after every `VACUUM FULL`, and still miss `DELETE`. Only a digest of the rows would show it. Neither was built.

## Tests
`a_table_that_was_emptied_and_filled_from_an_older_dump_is_refused` is expected to fail.
