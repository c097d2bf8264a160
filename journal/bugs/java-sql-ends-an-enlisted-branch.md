---
state: fixed
---
# A Java program's own `ROLLBACK` or `COMMIT` in SQL splits a branch on a PostgreSQL connection that it has enlisted itself

Found by an independent check.

**How it shows.** After `ROLLBACK`, only the later work commits with the transaction. After `COMMIT`, the earlier work outlives an abort. [A second handle](java-second-handle-rolls-back-an-enlisted-branch.md) has the first effect if a wrapper hides the driver's `XAResource`. The connections that a statement or `DatabaseMetaData` returns can end a branch too, since the driver guards only its first handle.

**Cause.** To PostgreSQL a branch is an ordinary transaction, and the driver silently begins another. The program's statements pass through no code of ours.

**What was rejected.** None of these was built.
- The pool's guard, or any mark at the branch's start. It opens the transaction, after which the driver refuses `setTransactionIsolation` and `setReadOnly`.
- To count the session's transactions. Those setters count as one each.
- To replace the driver's query executor, which is a final field. That could notice a `ROLLBACK`, but not undo a `COMMIT`.

**Fix.** [Databases take part only through a pool](../java-databases.md), and their own connections are refused. A pool vetoes both statements.

**Tests.** `databaseCannotBeRegisteredUnchecked` and `connectionOfDatabaseCannotBeEnlisted`.
