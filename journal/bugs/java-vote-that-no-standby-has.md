---
state: fixed
---
# A Java pool votes although its prepare has reached no synchronous standby, so a failover loses the commit

Found by an independent check.

**How it showed.** The standby was down, and an operator cancelled the waiting `PREPARE TRANSACTION`. The owner was told "committed". The promoted standby had no bill.

**Cause.** PostgreSQL ends that wait with success and a warning, which its XA driver drops. A branch could also skip the wait by `SET LOCAL synchronous_commit = off`.

**Fix.** That setting is undone before the prepare. If the server names a synchronous standby, the pool then commits a write of its own, and votes only if that has no warning. A standby gets the log in order, so it then has the prepare.

**Cost.** With such a standby, one more replicated commit for each branch.

**Test.** `branchThatNoStandbyHasDoesNotCommit`.
