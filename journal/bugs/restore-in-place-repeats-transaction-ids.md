---
state: fixed
---
# After a restore in place, aborted and erased transactions were called committed

Found by an independent check.

## How it showed
All hosts' directories were put back from copies, and the cluster did new work. `outcome` then said `committed` of transactions from between the copy and the restore.

## The cause
The restored logs went through the same terms again, and numbered the transactions of each from 1. No host can tell such a restore from a reboot.

## The fix
Each term of a log that has been used starts its numbers at a random place below 10^12. Ids get up to 12 digits, and about three more bytes on the wire. `outcome` calls a lost transaction aborted, or undecided until that term has ended.
A random leap of the term would also do, but costs an election after every power loss. A copy of hosts that have never started still begins at 1, like a new cluster.

## Tests
`a_cluster_that_is_restored_in_place_gives_out_no_id_again`.
