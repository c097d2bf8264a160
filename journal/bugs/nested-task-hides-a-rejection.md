---
state: fixed
---
# A Python transaction commits although an unawaited task has failed with a nested task's rejection

Found by an independent check.

`wait_for`, `TaskGroup` and `as_completed` hide the outer task from the inner one's callbacks. The package now wraps its loop's `create_task` to note each task's parent, and watches all tasks between the owner's and the call's. That costs a weak reference for each task of the loop.

**Test.** `a_rejection_that_ends_in_an_outer_unawaited_task_vetoes_the_commit`.
