---
state: fixed
---
# A Python server keeps an aborted transaction's locks for ever if its handler has started a lasting thread

Found by an independent check.

**Cause.** [A fix](task-writes-after-its-abort.md) made `end` wait for every thread that a handler had started.

**Fix.** It does not wait for a loop that has no end, or for asyncio's watcher of a child process. It cancels a timer, and gives a daemon thread 10 s. Any other thread is still awaited, with a warning, as the interpreter would at its exit.

**Test.** `test_an_abort_leaves_endless_helpers_and_child_processes_alone`.

**Since then** [a helper must be marked, and an unmarked daemon thread is refused](shared-helper-writes-after-an-abort.md). That entry's tests replace this one.
