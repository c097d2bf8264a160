# After a restore or a rescue, `outcome` called lost commits aborted

Found by an independent reading. Fixed.

## How it showed
The owner had been told "committed".

## The cause
Any transaction of an earlier term without a decision counts as aborted, as participants need.

## The fix
The command says "unknown" for a transaction from before the cluster's first term. Services still hear "aborted", which is what became of it here. After `fleet refound` the command still says "aborted".

## What it costs
True aborts from before the cut are called unknown too.

## Tests
`no_restored_cluster_calls_a_transaction_committed_that_it_lacks`.
