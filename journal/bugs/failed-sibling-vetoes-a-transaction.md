# In Python, a sound transaction is vetoed for the error of another, unrelated transaction under the same `asyncio.gather`.

Found by an independent check. Open.

**Kind.** Wrong answer.

**Promise.** `transact` commits if its work succeeds, and a host carries any number of transactions at once. A veto is final, and is not retried.

**Steps.** Run 51 independent `host.transact` calls under `await asyncio.gather(...)`. Each awaits its only call, and one is rejected. Those that reach their commit in the same turn of the event loop raise `Vetoed("a task was not awaited, and has failed: Rejected('sold out')")`. If the program does something else before it awaits the `gather`, the next one to commit is always vetoed.

**Repeats.** 2 of 2 runs: 5 and 6 vetoes in 100 batches that were awaited at once, and one in the batch that was awaited later.

**Control.** With `return_exceptions=True` none is vetoed. Nor is any with the SDK from before the fix.

**Cause.** `Operations.watch` also watches the owner's own task, and `_followers` goes on from there to futures outside the transaction, such as that of the `gather`. Until its waiter wakes, that holds the sibling's exception unretrieved.
