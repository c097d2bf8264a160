# In Python, a timeout of a request's streamed body is reported as the transaction's deadline, so `transact` retries and commits an empty body.

Found by an independent check. Open.

**Kind:** wrong answer. It takes an ordinary fault: the source of a body times out. The empty commit also takes a stream that was made outside the work, which any other retry would spoil too.

**Promise:** "If a request's body fails, the client gets that error, and nothing is sent" (`docs/transports.md`). Every abort has its true reason.

**Steps:** a `transactional` function passes an aiohttp download to `tx.request` as `data`. The download meets its own read timeout after 1 s. The transaction has 9 s left, but `request` raises `Timeout("its deadline passed")`. The work runs again with the spent generator, and commits an empty file. The owner hears of no error.

**Repeats:** 2 of 2. **Control:** if the download breaks off instead, the owner gets `ClientPayloadError`, and nothing commits.

**Cause:** `before_commit`, in `clients/python/src/amalgam/_caller.py`, turns every `TimeoutError` into `Timeout`, and `request` runs the user's stream inside it. It should ask its own timer whether that has `expired()`.
