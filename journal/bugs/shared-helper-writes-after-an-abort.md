---
state: open
kind: wrong answer
note: >
  Only in a server with its own state. Write from the handler, from a task that it starts in Python, or through an `asyncio.Queue` or a `queue.Queue`.
---
# A worker that gets a handler's write past the standard queues can apply it after the abort

Found by reading the code. Most of it is fixed.

## What is fixed
An abort [stops what its handlers have started](task-writes-after-its-abort.md). It used to spare whatever looked shared, by reading bytecode: endless loops, timers that set themselves again, and daemon threads with a loop. Each could write later.
Now all that a handler's own code starts is the transaction's, unless it is started in an empty `contextvars.Context`. An abort cancels its tasks and timers, and waits for its threads. A daemon thread is refused as it starts. An abort also [waits for items in the standard queues](queued-write-outlives-its-abort.md), and for the tasks that a worker starts while it has such an item.
Once a queue's worker has called `task_done`, only that call ends an item, so the worker may take a batch. If it then leaves the call out for an item, an abort can wait its full 10 s.

A program must now mark a worker or a timer that its handler starts for the whole server. Otherwise an abort cancels that, with a warning in the log, or waits for it if it is a thread.

## What stays, and why
A handler can pass work on by a list, a `SimpleQueue`, a pipe or a library's own worker, and in Rust by any spawned task. That work then changes the server's memory by a plain assignment. Neither step passes through code of ours, so the package sees what it sees of a handler that has passed nothing on.
It could be safe only by keeping every abort's locks for ever, or by starting the server anew after every abort, which loses volatile state.
A worker escapes too if it takes over 10 s, or passes the item to a thread or to a task's task that nobody awaits. So does a batch before the worker's first `task_done`: until then, taking the next item is the only sign that most workers give of having finished one.

To let a handler run on until it has its worker's answer would help those that wait for one. We did not build it: a deadlock's victim may be waiting in just that way, and would keep its locks.

A store is not affected.

An independent check accepts the argument for a list or a pipe.

## Tests
`test_an_abort_waits_for_the_task_that_a_worker_starts_for_its_item`, `test_an_abort_waits_for_a_worker_that_takes_a_batch_and_then_says_that_it_is_done`, `test_a_handler_cannot_start_a_daemon_thread` and `test_an_abort_leaves_marked_helpers_and_child_processes_alone`. `test_work_in_a_plain_list_does_not_outlive_its_abort` is expected to fail.
