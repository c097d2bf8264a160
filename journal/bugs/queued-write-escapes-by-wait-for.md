---
state: fixed
---
# A worker that takes its items by `asyncio.wait_for` applies a write after the abort

Found by an independent check of [the wait for queued items](queued-write-outlives-its-abort.md).

**Cause.** Before Python 3.12, `wait_for` runs `get` in a task of its own. That task was taken for the worker, and it ends as soon as it has the item.

**Fix.** The task that has started such a task is the worker.

**Test.** `test_an_abort_waits_for_a_worker_that_takes_items_by_a_task`.
