# If middleware outside `Join` cancels a request, its `def` endpoint outlives the abort, and overwrites a later commit.

Found by an independent check. Open.

**Kind:** loses data.

**Promise:** An abort leaves no trace, and no handler runs on after its transaction has freed a lock.

**Steps:** A two-phase Python server with its own state and locks has a FastAPI `def` endpoint behind `Join`. Middleware outside `Join` gives each request 0.5 s, by `asyncio.timeout`. The endpoint takes 2.5 s, so its transaction aborts. A second transaction writes the value and commits. The value then becomes the aborted one's.

**Repeats:** 3 of 3.

**Control:** If the owner's deadline passes instead, the lock is kept until the thread has ended, and the committed value stays.

**Cause:** When it is cancelled, `_Visit.run` in `clients/python/src/amalgam/http.py` cancels the application's task at once. That leaves anyio's thread running, before `await_worker` in `_work` can wait for it.
