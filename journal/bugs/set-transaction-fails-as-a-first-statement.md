---
state: fixed
---
# SET TRANSACTION as a Java transaction's first statement fails on PostgreSQL if it has a query timeout, or says DEFERRABLE.

Found by an independent check.

**How it showed.** PostgreSQL said "must be called before any query". Conversely, `SET SESSION CHARACTERISTICS` lowered the running transaction's level. Neither happened at f5844a5e.

**Cause.** A branch now begins with the pool's own queries, and any setter started it. The pool took only the level from the first statement, by too wide a pattern.

**Fix.** A setter starts the branch only if it may write a large object, or change where the receipt goes. The level comes from `SET TRANSACTION`, `SET transaction_isolation`, `BEGIN` or `START TRANSACTION`, anywhere in the first call's SQL. `DEFERRABLE` is taken out of those, since after a query PostgreSQL refuses it even if it changes nothing. [A level in a later call](java-set-transaction-fails-after-another-set.md) still fails.

**Cost.** `DEFERRABLE` has no effect. The turn already keeps the pools' writers out, but a writer outside the pools can still make such a report abort as `conflict`.

**Tests.** `firstStatementChoosesTheLevelAfterSetters`, `transactionMayAskToBeDeferrable`, `defaultForLaterTransactionsDoesNotLowerThisOne`.
