# A Python transaction still commits without a rejected call of an unawaited task, if that task uses `wait_for`, a `TaskGroup` or `as_completed`.

Found by an independent check. Open.

**Kind.** Wrong answer.

**Promise.** A call that was never awaited makes the transaction `Vetoed`. The manual now says so of any task that makes a call, has failed, and whose exception nobody has taken.

**Steps.** Under `transact`, start a debit with `create_task`, and await only the credit. The task does `await asyncio.wait_for(tx.call(...), 5)`, or makes its call in a `TaskGroup` or through `as_completed` (Python 3.11). The debit is rejected before the work returns, and the credit commits.

**Repeats.** 2 of 2 runs, in all three forms.

**Control.** If the task awaits the call directly, the transaction is vetoed.

**Cause.** The call runs in an inner task, whose exception these helpers take and raise in the outer one. `_followers` in `_unawaited.py` looks only at a callback's `__self__` and closure, for futures. It does not get through a `functools.partial`, a `TaskGroup` or a queue, so the outer task is never watched.
