---
state: fixed
---
# An updatable result set writes outside its Java transaction

Found by an independent check.

**How it showed.** `updateRow` on a result from before `begin` stayed after the rollback.

**Cause.** The program got the driver's own result sets, and through them its statements.

**Fix.** Results and metadata are wrapped like statements. A session whose own objects the program has unwrapped is never reused.

**Cost.** A reflective call for each call on a result.

**Tests.** `resultSetFromBeforeTheTransactionCannotWriteInIt`.
