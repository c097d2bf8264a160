---
state: fixed
---
# Recovery can lose the commit of a MariaDB connection that a Java program has enlisted itself

Known from reading the code, and reproduced on real processes.

**How it showed.** Recovery sent `XA COMMIT` ten times a second while the branch's session still existed. [MariaDB loses one that meets the session as it closes](java-commit-lost-as-its-session-closes.md). The 234th timed cut lost a bill. With the fix, 566 lost none.

**Cause.** Only a pool's branch names its session, so only pools waited.

**Fix.** For a branch without a receipt, recovery reads InnoDB's report over the driver's own connection. It waits until every prepared branch that had a session at its first look has lost that, or is finished.

**Cost.** Another program that stands still with a prepared branch delays this. Without the `PROCESS` privilege recovery can only wait a second, and behind a wrapper of the `XAResource` it does not find the connection.

**Test.** `recoverySendsMariaDbNoCommitWhileTheBranchHasItsSession`.

**Since then.** [Databases take part only through a pool](../java-databases.md), which has replaced this fix and its tests. `DriverTest` holds that.
