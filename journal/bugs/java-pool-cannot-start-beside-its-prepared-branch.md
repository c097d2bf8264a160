---
state: fixed
---
# After a power loss, a Java program cannot start while its own branch is prepared in PostgreSQL

Found by an independent check.

**How it showed.** Every `dataSource` failed with "could not serialize access", so the branch kept its locks.

**Cause.** The pool tried its rights at `SERIALIZABLE`. After a restart, PostgreSQL fails each such reader of a prepared transaction's rows.

**Fix.** It tries them at `READ COMMITTED`.

**Cost.** None.

**Test.** `poolStartsBesideItsBranchThatWasPreparedBeforeTheServerCrashed`.
