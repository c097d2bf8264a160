---
state: fixed
---
# One user could take all transactions of a host with a small `transactions_max`

Found by an independent check.

## How it showed
With a limit of 100, one user held 100, and root got `overload`.

## The cause
The shares of a user and a connection were taken of at least 256.

## The fix
They are taken of the real number. Each is at least two, which a checkpoint needs.

## Tests
`one_connection_leaves_room_on_a_host_that_allows_few_transactions`.
