---
state: fixed
---
# A Python server's worker applies a queued write after its transaction has aborted

Found by an independent check. The next reader saw the aborted value.

**Cause.** `end` did not know of the item that the handler had put into the queue.

**Fix.** An abort waits until a worker has finished with the items that the handlers put into an `asyncio.Queue` or a `queue.Queue`. The worker shows that by `task_done`, by asking for its next item, or by ending. A queue without a worker is not waited for. [Other ways to pass work on](shared-helper-writes-after-an-abort.md) stay open.

**Cost.** An abort keeps its locks for as long as the queue takes, up to 10 s.

**Test.** `test_an_abort_waits_for_its_item_in_a_workers_queue`.
