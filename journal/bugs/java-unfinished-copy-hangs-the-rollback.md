---
state: fixed
---
# A Java rollback in the middle of a `COPY` hangs for ever

Found by an independent check.

**How it showed.** The thread and its rows were still held long after the deadline.

**Cause.** The driver waits for a lock of its own, which even closing the socket does not free.

**Fix.** A session that was unwrapped is rolled back by ending it. The pool's steps run on workers, which their owner can leave behind.

**Cost.** A commit in the middle of a `COPY` leaves one worker waiting in the driver.

**Tests.** `unfinishedCopyHoldsUpNeitherRollbackNorCommit`.
