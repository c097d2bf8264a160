---
state: fixed
---
# A slow CREATE TABLE ... AS SELECT in another database of a MariaDB server makes all of a Java pool's transactions time out

Found by an independent check.

**Kind:** hang or crash.

**Promise:** a transaction waits only for the locks that it needs, and the pool checks its database's commits each second.

**Steps:** the pool's user may also read another database, where a slow `CREATE TABLE ... AS SELECT` runs. No table has a full-text index. The program starts meanwhile, or someone makes any view on that server. Each transaction at the default level then aborts as `timeout` until that statement ends. The recovery session times out too, with "its commits cannot be checked".

**Repeated:** 2 of 2 runs, one each way. It is new: the build before `SearchGuard` commits. **Control:** they commit if the slow query makes no table, or the user has no right on that database.

**Cause:** `FullText.DEFINITIONS` now reads `information_schema.VIEWS` and `TRIGGERS` of the whole server, which waits for any exclusive metadata lock. `MariaDbSession.start` runs it in the transaction's path, and recovery on its own session. It could be skipped while the server has no full-text table, or run with a short `lock_wait_timeout`, with all statements watched if that fails.

**Fix:** that query waits for no lock. If a lock hides a definition, and the server has a full-text index, the pool checks after each statement that has no readable search, until it has read the whole catalog again.

**Cost:** meanwhile, one more query for each such statement, which empties its `getWarnings`. One that is followed by `FOUND_ROWS()` or `ROW_COUNT()` aborts once as `conflict`, and from then on locks all tables with a full-text index.

**Test:** `tableThatIsBeingMadeHoldsUpNoTransaction`.
