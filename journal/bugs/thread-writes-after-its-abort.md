---
state: fixed
---
# A Python handler's thread overwrites a later commit after its own transaction has aborted

Found by an independent check.

**How it showed.** A handler awaited `asyncio.to_thread`, and timed out. `end` undid it and freed the lock, and the thread then wrote.

**Cause.** Cancelling the await leaves the thread running.

**Fix.** A server with its own state wraps its loop's `run_in_executor`, since asyncio has no hook. The reply and `end` wait for the jobs that a handler has started. `Join` likewise waits for a `def` endpoint's thread. A helper of our own would have left `to_thread` unsafe.

**Cost.** The locks stay until the thread ends.

**Test.** `an_abort_ends_only_after_the_handlers_thread`.
