---
state: fixed
---
# A single table that was restored from an older dump was served

Found by an independent check.

## The cause
`pg_restore --clean -t` leaves `amalgam_commits` alone, and nothing else was checked.

## The fix
The service logs the id of each table at the first commit that writes it. It refuses the database if another id has that name, unless one of its own transactions did that. A table's file would show `TRUNCATE` too, but also every `VACUUM FULL`, so it is not used. See [what that leaves](postgres-refilled-table-goes-unnoticed.md).

## What it costs
One record for each table in each checkpoint, and one query a second. A session that bypasses the adapter and rebuilds a table now needs `restored_without`. A table is known only from its first write under this version.

## Tests
`a_table_that_was_restored_by_itself_is_refused_until_its_commits_are_given_up`, and `a_migration_a_vacuum_or_a_dump_that_lacks_nothing_is_not_taken_for_a_loss`.
