---
state: fixed
---
# A Python owner beside its own task, and greenlets, are vetoed even under `transact`

Found by an independent check of [a fix](sound-parallel-work-is-vetoed-for-good.md).

**Cause.** In the retry a part waits until the others that have called are over. An owner is never over, so it was left out. Greenlets were known by a thread's id, and so seemed to be over at once.

**Fix.** In the retry, a task or an owner lets its running children finish before it calls. A greenlet keeps its turn until it is dead.

**Cost.** Such a retry takes a second longer if a child waits for its parent. [Slow parts are still vetoed](slow-parts-race-again-in-the-retry.md).

**Tests.** `test_transact_runs_an_owner_and_its_child_one_by_one`, `test_transact_runs_greenlets_that_have_raced_one_by_one`.
