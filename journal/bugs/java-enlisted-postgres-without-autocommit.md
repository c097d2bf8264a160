---
state: fixed
---
# On an enlisted PostgreSQL connection with autocommit off, a commit is acknowledged before it is applied, and the next transaction misses it

Found by an independent check.

**How it showed.** With no fault, each commit was left to recovery. At `SERIALIZABLE`, the connection's next transaction read the old value 1.5 s later, and committed. If recovery's connector also turned autocommit off, the branch stayed prepared for good, and so did one in MariaDB.

**Cause.** [After a prepare, we list the prepared branches](xa-silent-rollback.md). The driver ran that query in a local transaction, and left it open. It then refused the commit, and the next branch continued that transaction, with its snapshot.

**Fix.** After the list, an empty branch takes that transaction over and rolls it back. That needs only XA, so it works through a wrapper. Recovery turns autocommit on for its own connection.

**What is left.** [A connector that wraps the driver, or shares its connection](java-wrapped-recovery-needs-autocommit.md).

**Cost.** One round trip for each such branch, if autocommit is off.

**Tests.** `commitOfPostgresIsAppliedAtOnceWithAutocommitOff`, `recoveryOfPostgresCommitsWithAutocommitOff` and `recoveryOfMariaDbCommitsWithAutocommitOff`.

**Since then.** [Databases take part only through a pool](../java-databases.md), which has replaced this fix and its tests. `DriverTest` holds that.
