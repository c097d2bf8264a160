---
state: fixed
---
# Two Python threads lose an update if a worker makes their calls

Found by an independent check. The worker was a thread that took jobs from a queue.

**Cause.** A thread was one flow, whoever had asked for its calls.

**Fix.** A worker that still runs at the commit [vetoes it](running-task-commits-half.md). For one that has ended, the package notes when a runner comes back to a place from which it has called before. In a thread of the program's own, that begins a new flow. A task or job is only marked, since loops are common there, and a store then vetoes two overwrites after two reads. [Other interleavings in such a task](gateway-threads-lose-an-update.md) still pass.

**Cost.** A thread whose loop changes one key in several rounds needs `shared()`. Each call from a task or thread other than the owner's walks its stack.

**Test.** `test_a_worker_hides_no_lost_update_of_those_that_it_serves` and `test_a_loop_may_read_and_write_in_each_round`.
