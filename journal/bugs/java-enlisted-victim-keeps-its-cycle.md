---
state: fixed
---
# A deadlock's victim that waits in the database on an enlisted connection keeps its rows until a deadline

Found by an independent check.

**How it showed.** A waited in the database for B, B there for C, and C in a store for A. B was chosen, but all three stood for 9.6 s, and A timed out.

**Cause.** Only its owner's thread rolls an enlisted branch back, and that thread was in the statement.

**Fix.** The look that sees such a wait cancels its statement once its transaction has aborted, if somebody waits for its rows or it has enlisted another resource. It names that very statement, so a later one on the same connection is safe. The program gets the driver's error, and `transact` tries again.

**What went wrong at first.** Every victim was cancelled, so one that used to hear `deadlock` at its commit got the driver's error instead. `cycleThroughEnlistedConnectionsIsBroken` then failed now and then.

**Cost.** None unless a transaction aborts in such a wait. In MariaDB, recovery's user must be the connection's, or have `CONNECTION ADMIN`. Otherwise a warning is logged, and the wait lasts as before.

**Tests.** `victimThatWaitsInTheDatabaseFreesItsRows` and `victimThatHoldsUpNobodyInTheDatabaseHearsItsReason`.

**Since then.** [Databases take part only through a pool](../java-databases.md), which has replaced this fix and its tests. `DriverTest` holds that.
