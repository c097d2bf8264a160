---
state: fixed
---
# A service that started during a `pg_restore` served empty tables

Found by an independent check.

## The cause
A dump loads `amalgam_commits` before most other tables, so the history was in order.

## The fix
The service waits while that table lacks its primary key, which a dump makes last. If the table's file is new to it, it also waits for sessions of `pg_restore` and for `COPY FROM`. It no longer makes the table if it has commits, since that would be in the dump's way. A plain script with rows alone can still slip through between two of its statements.

## What it costs
A table that was made by hand without the key must get one.

## Tests
`a_service_that_starts_while_a_dump_is_loaded_serves_no_empty_table`.

## Since then
The service no longer looks for loaders. [The operator says when a load is over](../postgres-loads.md).
