---
state: fixed
---
# While any migration is open in the PostgreSQL proxy, a new asyncpg connection cannot read an unrelated table that has an enum.

Found by an independent check.

**Kind:** hang or crash.

**Promise:** A service keeps its driver, and a read by key waits only for its own row and table.

**Steps:** One connection runs `CREATE INDEX` on `notes`, and has not committed. A new asyncpg connection reads one row of `orders`, which has an enum column. It has no answer in 12 s. Seen once: a SQLAlchemy migration that calls `inspect(engine)` after its first `CREATE TABLE` waits for itself until `--timeout`.

**Repeats:** 3 of 3. The code of 1b8ef2bc does not have it.

**Control:** Once the migration has committed, the read answers at once.

**Cause:** asyncpg looks the type up in `pg_catalog`. `approach_catalog` in `schema.rs` gives the whole catalog one claim, so a driver's look-up waits for any change to the schema.

**Fix:** A migration takes the catalog's lock only as it commits. Unless the proxy owns it, it then has 3 s to wait for readers that have come since its first change.

**Test:** `a_reader_of_the_catalog_goes_before_a_migration_that_is_still_open`.
