---
state: fixed
id: H20
---
# A task that waited for a lock of the Rust store was never woken when its transaction aborted

H20.
Found by the independent reviews of `7223469`.

## How it showed
Each such abort leaked a task or a thread, which also kept the store's memory after a reconnection.

## The cause
Releasing a transaction grants none of its requests, and nothing else removed its waiters.

## The fix
They are [withdrawn and woken](wait-outlives-call.md) when their handler returns, is stopped, or is dropped with its connection.

## Tests
`a_task_that_waits_for_a_lock_is_woken_when_its_transaction_aborts`, after the first reproducer.

## An independent check
The first reproducer was run again, and passes.
