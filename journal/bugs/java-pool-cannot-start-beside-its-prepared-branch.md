# After a power loss, a Java program cannot start while its own branch is prepared in PostgreSQL, so that branch keeps its locks for ever.

Found by an independent check. Open.

**Kind:** hang or crash.

**Promise:** Crashes and restarts cost only time. A restarted program finishes its prepared branches, and their locks are freed.

**Steps:** A program with a pool at the default level dies with a prepared branch, and PostgreSQL restarts too. `amalgam_branches` has been analyzed, as autovacuum soon does. Every later `dataSource` throws "could not serialize access .. conflict out to old pivot", and blames the user's rights. The branch stays prepared, with its rows and the database's turn.

**Repeats:** 5 of 5 with a crash, on PostgreSQL 15 and 18, and 2 of 3 with a clean restart. Under a load with faults, 48 starts in a row failed so, with no manual `ANALYZE`. A table that was never analyzed does not show it.

**Control:** If PostgreSQL stays up, the program starts and commits.

**Cause:** `Setup.makeTable` tries its rights with an `UPDATE`, on a session at `SERIALIZABLE`, before recovery has begun. That statement fails. By reading, it scans the small table, and meets the prepared branch's receipt. PostgreSQL takes a serializable transaction that was prepared before its restart to have every conflict, so it cancels each such reader.
