---
state: fixed
---
# A table that is renamed aside and restored from an older dump is served, although it lacks confirmed commits.

Found by an independent check.

**Kind:** wrong answer.

**Promise:** The service serves nothing from a database that has lost a commit, and refuses a table with its commits that another session has replaced.

**Steps:** Sell once, dump, and sell three times more. Past the adapter, run `ALTER TABLE sales RENAME TO sales_old`, `pg_restore -t sales`, and after the next read `DROP TABLE sales_old`. Readers commit with 1 sale in PostgreSQL and 4 in the store, also after the proxy restarts.

**Repeats:** 2 of 2 runs on PostgreSQL 15, and 1 of 1 on 18, at 388816f0. It also shows at f5844a5e.

**Control:** it drops the table before the restore, and the service refuses the database. That passes.

**Cause:** `Restores::check` follows an outsider's rename and frees the old name, even when another table has that name by now. The later drop of the renamed table counts for nothing.

**Fix:** A name stays known when another session renames its table. So such a session can no longer swap two tables without `restored_without`.

**Test:** `a_table_that_was_restored_beside_its_original_is_refused`.
