---
state: fixed
---
# A PostgreSQL table with the commits of enlisted connections is served after a restore of that table alone

Found by an independent check.

**How it showed.** After five sales and a `pg_restore --clean` of `bills`, the next sale committed: two bills, six sales.

**Cause.** Only pools [noted and checked their tables](java-replaced-postgres-table-is-served.md).

**Fix.** Enlisted branches note theirs with their receipt, and `enlist` checks them.

**Cost.** One more query for each. Such a table can be replaced only in an enlisted branch, or must then be accepted by hand.

**Test.** `tableOfPostgresMayBeReplacedOnlyInBranch`.

**Since then.** [Databases take part only through a pool](../java-databases.md), which has replaced this fix and its tests. `DriverTest` holds that.
