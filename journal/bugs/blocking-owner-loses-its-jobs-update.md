---
state: fixed
---
# A blocking Python owner loses the update of a pool's job that runs beside it

Found by an independent check. Fixed for a `ThreadPoolExecutor`.

**Cause.** Nothing said that the job had been started before the owner's read. So it counted as a step that the owner had handed over, and the owner had no number of its own.

**Fix.** The package wraps `ThreadPoolExecutor.submit` once a blocking transaction begins. An owner's jobs are then its children, as an asyncio owner's tasks are: it takes a number that the running ones lack, and later ones inherit.

**Cost.** Each `submit` of the process passes the wrapper. Outside `transact`, an owner that looks at a key and then changes it is vetoed if a job beside it has changed it in between, even if each change was one sound call.
A plain `Thread` is [not covered](parallel-tasks-race-between-their-calls.md).

**Tests.** `test_a_blocking_owner_loses_no_update_of_a_job_that_runs_beside_it`, `test_a_blocking_owner_may_hand_steps_to_threads_beside_a_long_job`.
