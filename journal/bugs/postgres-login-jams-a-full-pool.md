---
state: fixed
---
# With more transactions than connections, Django's requests committed nothing

Found by an independent check.

## How it showed
20 owners each made 12 requests, beside a pool of 16. None committed before its deadline.

## The cause
Each request's new connection set its time zone before it joined. That waited 1 s for the spare seat, and then for a new backend, while its transaction kept a seat.

## The fix
Work that may use no table has a spare seat of its own, which it takes at once, and that seat's connection is kept. This also covers a test with `SELECT 1`, and a driver's lookup of types.

## What it costs
The proxy may have one more connection.

## Tests
`a_driver_sets_up_and_tests_its_connection_beside_a_full_pool`.
