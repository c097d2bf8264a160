---
state: fixed
---
# A Java transaction commits although a call that was still under way is rejected

Found by trying the bugs of the other SDKs in Java.

**How it showed.** One thread's call waited for a lock while the owner asked to commit. It was rejected as the pool ended its branch, and the rest committed. So did a statement that failed in a second pool.

**Cause.** The SDK [vetoes such a commit](rejection-of-an-unawaited-task-commits-half.md), but hears of Java's only after the branches have ended.

**Fix.** The commit first waits for all calls. One that fails after the commit was asked for is a veto. It also checks all pools for running statements before it ends any branch.

**Cost.** None.

**Tests.** `callThatIsRejectedAfterTheCommitWasAskedForVetoesIt`, `statementThatFailsAfterTheCommitWasAskedForAbortsIt`. Two more cases in `OutcomeTest` already held. Java has no checkpoints, servers, tokens or idempotency keys, so the others do not arise.
