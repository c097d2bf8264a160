---
state: fixed
---
# A Java thread, or a Python task that calls by threads, is left between two steps at the commit

Found by an independent check, with [the cases that are left](unseen-helper-commits-half.md). The transaction committed the half that was done.

**Cause.** Java did not look whether another thread still had the transaction. Python did not learn which task had started a thread's job.

**Fix.** Java vetoes the commit if another thread has worked in the transaction, and a second later is still within `shared` or has not suspended it. In Python, a job of a `ThreadPoolExecutor` or of anyio counts as a step of the task that has started it.

**Cost.** A Java thread that resumes a transaction must suspend it, or end, before another thread commits.

**Tests.** `threadThatIsLeftBetweenTwoStepsVetoesItsTransaction` and `test_a_task_answers_for_the_threads_that_have_made_its_calls`.
