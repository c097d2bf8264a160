---
state: fixed
---
# A Python transaction committed without a write or a call that lacked its `await`

New.

## How it showed
A handler said `store.put(key, value)` and forgot `await`. The owner was told that the transaction had committed, with the handler's other writes and without that one. Python printed only a warning.

## The cause
Calling a coroutine function runs none of its code. `delete`, `call`, `request`, `carry` and `checkpoint` had the same fault, and so had a write in a task that still waited for its lock when the handler returned.

## The fix
Each of those methods notes the coroutine that it returns (`_unawaited.py`). When a handler returns or an owner commits, one that never started vetoes the transaction, and so does a write that has not finished.
Starting the write at once would hide the mistake until the first time that its lock is busy.

## Tests
`test_unawaited.py`.
