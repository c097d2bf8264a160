---
state: bound
---
# A helper of a Python server that looks shared, such as a queue's worker or a thread that loops, can change its state after an abort

Found by reading the code. Fixed for most daemon threads.

An abort [stops what its handlers have started](task-writes-after-its-abort.md). It used to spare a daemon thread that took over 10 s more.

## The fix
Such a thread now gets `SystemExit` before its next line, unless a function on its stack has a loop. And a two-phase server that has never voted volatile starts over from `recover`, so the thread is left with the old object.

## What it costs
That start aborts the server's running transactions, as `failure`. It also happens for a harmless helper that an aborted handler was the first to start.

## Why the rest is a bound
*Work that a transaction gives to a queue, or to a thread or task that it does not await, is outside it.* The program has chosen a server with its own state, and changes that from outside its handler, by an assignment that passes through no code of ours. The same holds for Rust's spawned tasks, and for a Java pool on a thread without the transaction.
- Endless loops, a library's own workers, a framework's background tasks and whatever ran before are spared. A handler puts an item into a queue: in one program it is the aborted transaction's value, and in another a line for a log. Nothing that the package sees differs.
- A daemon thread that loops goes on in a server with volatile state, or with state that outlasts `recover`. To start over would lose committed data, and so could ending a thread that flushes it. Keeping the locks was tried, and [hung such servers](abort-waits-for-ever-for-a-helper-thread.md).

A store is not affected.

## Tests
`test_a_slow_daemon_thread_changes_nothing_after_its_abort` and `test_a_recoverable_server_starts_over_if_a_thread_outlives_an_abort`. `test_a_thread_that_loops_is_outside_its_transaction` shows the bound.
