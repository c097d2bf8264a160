---
state: fixed
---
# A driver's pool waited for a connection to reset its own, while all were held by requests that waited for it

Found by an independent check.

## The cause
The reset ran as a transaction.

## The fix
The proxy answers those statements itself. Other work that joins nothing gets a spare connection after 1 s.

## What it costs
One more connection to PostgreSQL at times.

## Tests
`a_pool_can_reset_and_test_a_connection_while_joined_transactions_have_all_seats`.
