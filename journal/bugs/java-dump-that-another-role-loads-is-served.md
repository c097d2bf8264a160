---
state: fixed
---
# A Java pool serves a half-loaded data-only dump of PostgreSQL if another role loads it with psql

Found by an independent check.

**Kind:** wrong answer.

**Promise:** a transaction sees no half of a commit, and a pool refuses a database that is being loaded from a dump.

**Steps:** commit a bill with a call to a store. Make the database anew, and as `postgres` load its schema and then its data with `psql`, while the program runs. While a large table loads, a transaction sees the store's half and no bill, and commits.

**Repeated:** 2 of 2 runs. Builds before `Dumps` had no such check at all. **Control:** if the pool's own role loads it, the pool waits.

**Cause:** `Dumps.POSTGRES_LOADER` needs `state` or `state_change`, and `pg_stat_activity` hides both for another role's session.

**Fix:** where the state is hidden, the pool looks in `pg_locks`, which shows every role's open transactions. It looks each 10 ms for a second, so [a loader that is idle at each look is still missed](java-restored-table-is-served.md).

**Cost:** after `amalgam_branches` is made anew, a transaction that another role's `psql` leaves open keeps the pool waiting.

**Test:** `databaseIsRefusedWhileAnotherRoleLoadsItsRows`.

**Since then.** The pool looks for no loader. [The operator says when a load is over](../java-databases.md#loads).
