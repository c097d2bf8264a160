# A statement's error through the PostgreSQL proxy could reach its owner as `failure`

Found by one failure of `a_pool_can_reset_and_test_a_connection_while_joined_transactions_have_all_seats` beside a load. Fixed.

## How it showed
The owner's error lacked the statement's SQLSTATE. That run did not print the error, so it is only likely that this was its cause. With the proxy's daemon paused for a moment, the owner heard "its response was lost" in 8 of 8 runs. `transact` would have repeated vetoed work.

## The cause
`Door::enter` returned while the abort was still on its way to the daemon. The response had no receipt, and the owner's report of that could get there first. The first reason stands.

## The fix
After work that returns an abort, `enter` waits for one answer from its daemon, for at most 3 s. The proxy, the gateway and the Rust middleware share that code. Python's door has its own, which was not examined.

## What is left
A second reader found two gaps, which have no test yet. On several threads, `enter` can ask before the abort is queued. And it does not wait after other results that become a veto, such as a rejection after a write. Both need the result to be handed over only once the reply is queued.

## What it costs
One local round trip for each request that aborts.

## Tests
`a_response_without_a_receipt_does_not_overtake_its_veto`. The test that had failed now prints the error, and demands the same.
