---
state: fixed
---
# One transaction's timeout cancels a shielded task that a Python server's handlers share

Found by an independent check.

**Cause.** [A fix](task-writes-after-its-abort.md) made an abort cancel every task that a handler had started.

**Fix.** `end` waits for a task that was given to `asyncio.shield`, and does not cancel it.

**Test.** `test_what_a_handler_leaves_behind_does_not_outlive_its_abort`.
