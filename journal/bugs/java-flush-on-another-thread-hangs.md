---
state: fixed
---
# A Java synchronization that waits for another thread's work hangs for ever

Found by an independent check.

**How it showed.** Both threads hung in the commit.

**Cause.** Synchronizations ran under the transaction's monitor.

**Fix.** The commit holds that only to change the status.

**Cost.** Nothing.

**Tests.** `synchronizationMayFlushOnAnotherThread`.
