---
state: fixed
---
# A task or `threading.Thread` that a Python handler leaves running can change its server's own state after an abort

Found by an independent check.

**Cause.** `end` waited only for the handler and its executor jobs. A plain `asyncio.gather` is enough to leave a task behind, if one of its members fails.

**Fix.** A server with its own state notes the tasks, threads and pool jobs that the application's code starts for a transaction. On an abort it cancels the tasks, and waits for all before `end`. What an installed library starts for itself is spared, since a pool's worker serves later transactions too.

**Cost.** `create_task`, `Thread.start` and `ThreadPoolExecutor.submit` are wrapped. Shared work that the application first starts in a handler now needs an empty `contextvars.Context`, or it is cancelled, or holds up the abort. [Helpers that look shared](shared-helper-writes-after-an-abort.md) are spared.

**Tests.** `test_what_a_handler_leaves_behind_does_not_outlive_its_abort`, `test_a_task_that_a_library_starts_for_itself_outlives_an_abort`.
