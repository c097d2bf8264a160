---
state: fixed
---
# A Python task that fans out five calls between its read and its write loses a parallel update

Found by an independent check of [a fix](parallel-tasks-race-between-their-calls.md).

**Cause.** A task takes a further number at each call that it makes while a child runs, and kept only its last four. The one under which it had read was dropped, so the store saw a write by somebody who had never read.

**Fix.** The first number is never dropped, which covers every race with a task that is not its own child. Of the others, those that only tell fanned-out calls apart go first.

**Cost.** None: a call carries as many numbers as before. A race with its own child is still missed if the task makes three more calls between its read and its write, each beside a newer child.

**Test.** `test_a_task_that_fans_out_between_its_read_and_its_write_loses_no_update`.
