---
state: fixed
---
# A Python transaction commits half of a thread that has failed, or of a task whose children made its calls

Found by an independent check of [the veto of running tasks](running-task-commits-half.md). A thread made its debit and died of its credit's rejection, and `join` said nothing. A pool's job did the same. And a task that awaited a child task for each step was left between two steps.

**Cause.** Only asyncio's tasks were checked for an error that nobody had taken. And only the task that had created a call counted as having worked.

**Fix.** A thread that ends by an exception after a change vetoes its transaction. So does a job of a `ThreadPoolExecutor`, unless its error was taken from its future. A task's work also counts for the tasks by way of which the owner or handler has started it.

**Cost.** Those tasks must end before the commit too.

**Tests.** `test_a_thread_that_fails_after_a_change_vetoes_its_transaction`, `test_so_does_a_job_unless_its_error_was_taken` and `test_a_task_answers_for_the_tasks_that_have_made_its_calls`.
