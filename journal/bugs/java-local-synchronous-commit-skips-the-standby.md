---
state: fixed
---
# A Java transaction that turns `synchronous_commit` off votes before its standby has the branch

Found by an independent check.

**How it showed.** After a failover, the store had the order and the database had no bill.

**Cause.** The setting still held at the prepare.

**Fix.** The pool undoes it first, and [checks the wait](java-vote-that-no-standby-has.md).

**Cost.** Such a transaction now waits for the standby.

**Test.** `branchThatNoStandbyHasDoesNotCommit`.
