---
state: fixed
---
# A second restore called the first one's transactions committed

Found by an independent check.

## How it showed
It had none of them.

## The cause
Both began at the cut's last term plus 100,000.

## The fix
The first term is the clock in microseconds, or the last term if that is higher, plus a random step of up to 2^20. It is kept in `cluster.toml`. A random term alone would leave the other cluster's ids in the future, where they are undecided for ever.

## What it costs
In such a cluster a term takes 8 bytes, not 3, in each id that is sent or logged.

## Tests
`no_restored_cluster_calls_a_transaction_committed_that_it_lacks`.
