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
Now all that a handler's own code starts is the transaction's, unless it is started in an empty `contextvars.Context`. An abort cancels its tasks and timers, and waits for its threads. A daemon thread is refused as it starts. An abort also [waits for items in the standard queues](queued-write-outlives-its-abort.md).

A program must now mark a worker or a timer that its handler starts for the whole server. Otherwise an abort cancels that, with a warning in the log, or waits for it if it is a thread.

## What stays, and why
A handler can pass work on by a list, a `SimpleQueue`, a pipe or a library's own worker, and in Rust by any spawned task. That work then changes the server's memory by a plain assignment. Neither step passes through code of ours, so the package sees what it sees of a handler that has passed nothing on.
It could be safe only by keeping every abort's locks for ever, or by starting the server anew after every abort, which loses volatile state.
A worker that takes over 10 s, takes several items before it works on the first, or starts a task for each item, escapes too.

To let a handler run on until it has its worker's answer would help those that wait for one. We did not build it: a deadlock's victim may be waiting in just that way, and would keep its locks.

A store is not affected.

An independent check accepts the argument for a list or a pipe. It does not hold for a worker that batches or starts tasks, and then calls `task_done`: that call does pass through our code, so a fix is left to try.

## Tests
`test_a_handler_cannot_start_a_daemon_thread` and `test_an_abort_leaves_marked_helpers_and_child_processes_alone`. `test_work_in_a_plain_list_does_not_outlive_its_abort` is expected to fail.
