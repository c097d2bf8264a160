---
state: fixed
---
# `ROLLBACK` in SQL drops a Java transaction's writes to PostgreSQL, and the rest commits

Found by an independent check.

**How it showed.** A routine sent `BEGIN`, and `ROLLBACK` after an error. The store had the order, and the database did not.

**Cause.** The pool refused only the method. The driver began a new transaction, and prepared that.

**Fix.** A branch opens a cursor and must close it before the prepare, which fails in any other transaction. The pool also vetoes the statement itself, since `ROLLBACK AND CHAIN` would let a later `COMMIT` through.

**Cost.** A few statements for each branch. Such a routine must use a savepoint.

**Tests.** `sqlRollbackVetoesTheCommit`, `scriptCannotCommitAfterItsOwnRollback`, `rollbackOnUnwrappedConnectionVetoesTheCommit`.
