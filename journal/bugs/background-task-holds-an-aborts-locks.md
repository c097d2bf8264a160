# A FastAPI background task keeps its aborted transaction's locks for as long as it runs.

Found by an independent check. Open.

**Kind:** hang or crash.

**Promise:** An abort frees its locks in bounded time. The manual says that background tasks run after the call, outside the transaction.

**Steps:** An endpoint of a server with its own state takes a lock, and adds a `def` background task of 30 s that touches no state. The owner gets the response, and aborts. The next transaction times out at that lock. An `async def` task is neither awaited nor cancelled.

**Repeats:** 3 of 3. The code before this round's fixes (1b8ef2bc) does not have it.

**Control:** Without the task the lock is free at once.

**Cause:** `_wrap_anyio` in `server/_offspring.py` notes each worker thread's job while the transaction is open, even if it begins after the call has ended.
