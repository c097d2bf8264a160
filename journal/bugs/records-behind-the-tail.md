---
state: fixed
id: S8
---
# A service could pass `log_mib` by moving its tail past an open transaction's records

S8.
Found by the independent reviews of `7223469`.

## How it showed
With `log_mib = 1`, a service made its host and all three guardians keep 250 MiB of memory each, and was never refused.

## The cause
The limit counts from the tail on, and the ledger kept the name of every record until its transaction ended.

## The fix
The ledger drops those names when a tail passes them. It keeps the last for each server, which says that the server took part.

## Tests
`records_of_an_open_transaction_that_a_tail_has_passed_take_nothing`. In the first reproducer no daemon now grows by more than 7 MiB.

## An independent check
The first reproducer was run again, and passes. Nothing else was tried.
