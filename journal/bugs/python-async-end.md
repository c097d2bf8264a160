---
state: fixed
---
# A Python server's `async def end` never ran

New.

## How it showed
`handle` and `vote` are `async def`, so it is natural to write `end` that way. The owner was told that its transaction had committed, and the server never applied it.

## The cause
Calling a coroutine function runs none of its code, and the SDK dropped the result. Its siblings: `Host.transact` committed an empty transaction for `async def` work or a generator,
and an `async def locks_are_logged` always counted as true.

## The fix
An `end` that returns an awaitable is awaited. Keeping the locks until then is not enough, since a server need not use them, and a checkpoint passes them on at once.
So ends run in order, and later handlers, votes and checkpoints wait for them. A lost connection does not cancel them. A plain `end` costs what it did.

Every other callback's result is checked (`_callbacks.py`). The result, not the function, since a lambda or a decorator hides a function's kind.

## Tests
`test_callbacks.py`.
