---
state: fixed
---
# A paused database holds a Java thread long past its deadline

Found by an independent check.

**How it showed.** A timeout of 3 s took a minute.

**Cause.** The driver's `cancel` and `abort` first connect anew.

**Fix.** Statements and connecting run on workers, and an abort releases the thread that waits for them. A network timeout alone would not end a long write.

**Cost.** Two changes of threads for each statement.

**Tests.** `deadlineEndsTheWaitForSilentDatabase`.
