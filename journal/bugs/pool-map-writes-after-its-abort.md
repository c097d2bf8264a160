# Work that a Python handler gives to `ThreadPoolExecutor.map` outlives its abort, and overwrites a later commit.

Found by an independent check. Open.

**Kind:** loses data.

**Promise:** An abort leaves no trace. `end` waits for the tasks and threads that a handler's code has started.

**Steps:** A handler of a server with its own state takes its lock and calls `pool.map(write, values)`, without waiting for all results. The transaction aborts, and a second commits. The value then becomes the aborted one's. The same happened with a `Thread` that the handler's `Thread` or `run_in_executor` job starts, and with `loop.call_later`.

**Repeats:** 3 of 3. The code before this round's fixes (1b8ef2bc) has it too.

**Control:** With `pool.submit` the committed value stays.

**Cause:** `Offspring.owns` looks at the caller of `submit`, which here is `concurrent.futures`: that is not in `_AGENTS`, so it counts as a library's own work. Threads do not inherit the `handler` variable, and the loop's callbacks are not watched.
