---
state: fixed
---
# A Python task that opens a transaction of its own loses a parallel update in the one that started it

Found by an independent check of [a fix](parallel-tasks-race-between-their-calls.md). Fixed for tasks.

**Cause.** An owner needs no number, so a task gave all of its own up when it began a transaction: if that was its first step, or if it was nested over six deep.

**Fix.** A task without a number takes one when it calls in another's transaction. A deep one keeps its own, and the outermost and innermost that it has inherited.

**Cost.** Its calls carry those numbers. A thread whose first step is a transaction of its own is not covered.

**Test.** `test_tasks_that_have_transactions_of_their_own_lose_no_update`.
