---
state: fixed
id: W6
---
# A request for a lock outlived its call, and a transaction that waited for nobody was aborted as a deadlock

W6.
Found by the independent reviews of `7223469`.

## How it showed
A handler rejected while one of its tasks stood in a lock's queue. When the holder later waited for that transaction, the detector found a cycle.

## The cause
Nothing withdrew a call's requests when its handler returned.

## The fix
Both stores, Python's `Locks` and Rust's `Waits::lock` withdraw them at that moment, and the tasks wake to a refusal. A wait that a server reports with `Waits::begin` ends then too.
One that sees its waits from outside, like the adapter for PostgreSQL, uses `Waits::observe`, and those end with the transaction's last call there.

## Tests
`a_request_for_a_lock_that_outlives_its_call_makes_no_victim`, `the_waits_of_a_server_with_its_own_state_end_with_their_call_too` and `test_a_request_for_a_lock_that_outlives_its_call_makes_no_victim`.
The first reproducer now commits both transactions.

## An independent check
The Rust store's test fails with the fix taken out, and the first reproducers pass in both SDKs. The rest was checked by reading.
