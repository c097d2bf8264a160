---
state: fixed
---
# After `VACUUM FULL`, the PostgreSQL adapter served nothing until the administrator's `psql` had left

Found by an independent check.

## The cause
The table of commits had a new file, as after a load. The adapter then looked for a loader by its name and its last statement, and a session whose statement it may not see passed for one.

## The fix
[The operator says when a load is over](../postgres-loads.md), by a row that a vacuum leaves valid. The search for loaders is gone.

## Tests
`a_vacuum_does_not_close_the_service_although_its_session_stays`.
