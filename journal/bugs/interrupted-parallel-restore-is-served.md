---
state: fixed
---
# If `pg_restore --jobs` is interrupted, the service takes the half-loaded database for whole, and serves empty tables.

Found by an independent check.

**Kind:** wrong answer.

**Promise:** The service serves nothing from a database that has lost a commit, or that is only partly loaded from a dump.

**Steps:** Sell three times, with two million other rows in the table. Dump, and load that current dump with `pg_restore --clean --jobs 2`. Send it SIGINT once `amalgam_commits` has its key, while `sales` is still being copied. Two seconds later a reader commits with no row in PostgreSQL and 3 sales in the store.

**Repeats:** 2 of 2 runs on PostgreSQL 15, and 1 of 1 on 18, at 388816f0. It also shows at f5844a5e.

**Control:** it lets pg_restore finish. That passes.

**Cause:** In a parallel load, the small table of commits is complete first. `Restores::look` then waits only until no loader is connected, and `accept` adopts every other table as it is, even one that has lost its primary key.

**Fix:** The service logs which of the tables that it has written have a unique key. A dump makes that after the rows, so a loaded table without one is refused. A table that never had a key is not checked.

**Test:** `a_load_that_was_interrupted_after_the_table_of_commits_is_refused`.
