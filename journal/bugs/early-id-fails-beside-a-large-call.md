---
state: fixed
---
# An asyncio owner that read its id as it began failed beside another's large call

Found by an independent check on real processes, before any release had it.

## How it showed
One transaction sent 300 kB, and another on the same `AsyncHost` read `tx.id` first thing. That one aborted as `failure`, "its host could not prove its id", without any fault.

## The cause
The id [blocks the event loop](../ids-and-outcomes.md) for its proof. But the question stood behind bytes that only the event loop can send.

## The fix
A transaction that begins while its connection is backed up waits for the proof as it begins, as all do once any has blocked.
An owner can still fail in this way if it awaits something else first, the connection backs up meanwhile, and none of its owners has read an id early before. `transact` retries that, and nothing wrong is shown.

## Tests
`test_an_id_can_be_read_at_once_beside_a_large_call_that_has_yet_to_leave`.
