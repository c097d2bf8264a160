---
state: fixed
---
# A Python transaction commits between two calls of one of its tasks

Found by an independent check. `gather` raised one task's rejection, which the owner caught. The other task had made its debit, and its credit was refused unseen.

**Cause.** The commit looked only for calls under way, and for tasks that had failed.

**Fix.** An owner, handler or voter is vetoed if a task, thread or job that has made a call or a write is still running. So it is if such a task was cancelled after a change, as a task group does to the others when one fails. A thread has a second to return.

**Cost.** A lasting worker can no longer create a transaction's calls. Rust and Java cannot see whether a task has ended, and [have no such check](unseen-helper-commits-half.md).

**Test.** `test_a_task_that_is_left_between_two_calls_vetoes_its_transaction` and `test_a_job_that_is_left_between_two_calls_vetoes_its_transaction`.
