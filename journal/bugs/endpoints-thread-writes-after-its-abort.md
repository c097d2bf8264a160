# A Python HTTP endpoint's work in `asyncio.to_thread` outlives its abort, and overwrites a later commit.

Found by an independent check. Open.

**Kind:** loses data.

**Promise:** An abort leaves no trace, and no handler runs on after its transaction has freed a lock. The manual says that `end` waits for a handler's work in `asyncio.to_thread` or `run_in_executor`.

**Steps:** A two-phase server with its own state and locks is behind `server.door` and `Join`, in FastAPI. An `async def` endpoint takes the lock and changes a value in `asyncio.to_thread`, which takes 2.5 s. The owner's deadline is 1 s. A second transaction writes the value and commits. The value then becomes the aborted one's. No fault is needed.

**Repeats:** 3 of 3.

**Control:** The same work as ordinary calls leaves the committed value.

**Cause:** `_Visit.__init__` in `clients/python/src/amalgam/http.py` copies the context before the handler exists, and runs the application in that copy. `watch_threads` in `server/_threads.py` sets `_handler` only in the handler task's context, so `_Watched` finds no call for the endpoint's threads, and `end` frees the lock at once.
