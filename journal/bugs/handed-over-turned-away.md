---
state: fixed
id: H16
---
# Whoever took a transaction over was turned away from a convoy

H16.
Found by the independent reviews of `7223469`.

## How it showed
A transaction that `transact` had begun was handed over. Its new owner was aborted as `overload` as the third in a queue, and nobody could try it again.

## The cause
The mark that says that an owner has tries to spare stayed for the life of the transaction, on every host that it had been to.

## The fix
A hand-over takes away the marks that speak of the first owner. Those marks now travel only away from the root, and each call replaces what the callee's host knew of them.

## Tests
`a_transaction_that_is_handed_over_has_no_tries_to_spare_on_any_host`. The fix is in the daemon, so it holds for both SDKs.

## An independent check
The first reproducer was run again, and passes.
