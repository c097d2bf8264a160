---
state: fixed
---
# Half of an enlisted PostgreSQL branch commits if the program asks its XAConnection for a second handle

Found by an independent check.

**How it showed.** The program called `getConnection` twice in one branch, and did not close the first handle. Only the work after the second call committed, with that of the stores.

**Cause.** The driver then rolls its connection back, even in a branch.

**Fix.** `enlist` puts a proxy between the driver's handles and its connection. It refuses a rollback while the driver is in a branch, and the driver ignores that as it makes a handle. So all the work commits, as with MariaDB. A first version dropped the rollback in silence, even if the program had asked for it through `Statement.getConnection`.

**What was rejected.** A mark at the branch's start, to be checked at its end. It would open the transaction, after which the driver refuses `setTransactionIsolation` and `setReadOnly`. It would also veto a program whose second handle comes before any work.

**Cost.** One more reflective call for each call of such a handle. It relies on two private fields of the driver, as of version 42.5.

**What is left.** [SQL's `ROLLBACK`, and a wrapped `XAResource`](java-sql-ends-an-enlisted-branch.md).

**Test.** `secondHandleOfPostgresKeepsTheWorkOfItsBranch`.

**Since then.** [Databases take part only through a pool](../java-databases.md), which has replaced this fix and its test. `DriverTest` holds that.
