---
state: fixed
---
# After a restore, a rescue or the last resort, `outcome` called lost commits aborted

Found by an independent reading.

## How it showed
The owner had been told "committed".

## The cause
Any transaction of an earlier term without a decision counts as aborted, as participants need.

## The fix
The command says "unknown" for a transaction from before the cluster's first term. Services still hear "aborted", which is what became of it here. It says the same for the terms that `fleet refound` has skipped. A roster remembers only its latest founding, so after a later `reopen` or `refound` of that log all earlier terms count.

## What it costs
True aborts from before the cut are called unknown too.

## Tests
`no_restored_cluster_calls_a_transaction_committed_that_it_lacks` and `a_commit_that_the_last_resort_has_lost_is_called_unknown`.
