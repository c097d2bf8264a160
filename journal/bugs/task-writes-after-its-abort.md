# A task or `threading.Thread` that a Python handler leaves running can change its server's own state after an abort

Found by an independent check. Open.

`end` waits for the handler and for its executor jobs, but not for these. A store refuses them, so only a server with its own state is affected.

Cancelling every task that a handler has started was considered and not built. Libraries start shared tasks from whichever handler first needs them, such as a pool's, and those would die with it.

`test_a_task_that_a_handler_leaves_behind_changes_nothing_after_its_abort` is expected to fail.
