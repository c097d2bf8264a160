---
state: fixed
---
# A PostgreSQL table was served half loaded while a data-only script filled it, or after the load of a table without keys was interrupted

Found by an independent check.

## The cause
A load counted as over once all tables had their keys, and neither `pg_restore` nor a `COPY` was running.

## The fix
The service logs which of its tables have rows. When `amalgam_commits` has been replaced, it refuses the database while one of those is empty. It also waits for any `psql` session whose last statement may be a dump's.

Rows that come by single inserts, from another program or from a `psql` that is then interrupted, [look like any other session's writes](postgres-refilled-table-goes-unnoticed.md).

## What it costs
One more query each second. After a load, another role's open `psql` keeps the service waiting, since its statements are hidden.

## Tests
`a_table_is_not_served_before_a_load_has_filled_it`.

## Since then
The service no longer looks for loaders. [The operator says when a load is over](../postgres-loads.md).
