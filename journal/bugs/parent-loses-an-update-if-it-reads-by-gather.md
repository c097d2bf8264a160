---
state: fixed
---
# A Python owner loses an update of its own task if it reads by `gather` or `wait_for`

Found by an independent check of [a fix](parallel-tasks-race-between-their-calls.md).

**Cause.** The owner took a number only when it called by itself. A read by a helper task so shared none with its write.

**Fix.** It takes the number when it makes the call's coroutine.

**Cost.** Each call looks up its task twice, which was not timed. A call that `gather` runs beside another child carries 8 bytes more.

**Test.** `test_an_owner_loses_no_update_of_a_task_that_runs_beside_it`, with `reads_by_gather`.
