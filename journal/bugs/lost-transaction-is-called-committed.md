---
state: fixed
---
# A host that was added again after a restore repeated its old ids

Found by an independent check.

## How it showed
Transactions that had aborted were called committed.

## The cause
An added host began in term 1.

## The fix
It begins in [the cluster's first term](second-restore-repeats-transaction-ids.md).

## What it costs
Nothing.

## Tests
`no_restored_cluster_calls_a_transaction_committed_that_it_lacks`.
