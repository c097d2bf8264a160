---
state: fixed
---
# A statement's error through the PostgreSQL proxy could reach its owner as `failure`

Found by one failure of `a_pool_can_reset_and_test_a_connection_while_joined_transactions_have_all_seats` beside a load.

## How it showed
The owner's error lacked the statement's SQLSTATE. That run did not print the error, so it is only likely that this was its cause. With the proxy's daemon paused for a moment, the owner heard "its response was lost" in 8 of 8 runs. `transact` would have repeated vetoed work.

## The cause
`Door::enter` returned while the abort was still on its way to the daemon. The response had no receipt, and the owner's report of that could get there first. The first reason stands.

## The fix
A door hands the result over only after its reply is queued. If that reply aborts, it also waits for one answer from its daemon, until the transaction's deadline. Rust's `enter` then returns that abort. Python's door and the gateway's `reply` had the same fault, and wait too.

The first fix waited only if the work itself returned an abort. It missed a rejection after a write, a doom and a panic, and on several threads it could ask before the reply was queued.

## What it costs
One local round trip for each request that aborts.

## Tests
`a_response_without_a_receipt_does_not_overtake_its_veto`, `response_of_a_client_that_has_joined_does_not_overtake_its_veto`, `test_a_response_does_not_overtake_its_veto`.
