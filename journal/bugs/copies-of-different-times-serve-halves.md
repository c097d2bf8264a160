# Hosts that are restored from copies of different times can serve half of a transaction

Found by an independent check of the manual, and then played in a test. Open.

## How it showed
A transaction writes on two hosts. The whole group of one is restored from before it, and the two cannot reach each other. A reader on a third host sees the write on one and not on the other, and commits.
[The manual](../../docs/recovery.md#restoring-a-whole-cluster) lists losses that the hosts miss even when they meet.

## The cause
Only the other host knows of the lost commit, and a restored host waits just 2 s for its answer.

## The fix
None was tried. To wait for every host would keep the fleet closed after any power loss that leaves one down. A reader could carry what each host has seen of the other. `amalgam backup` makes copies of one moment.

## Tests
`a_third_host_reads_no_half_of_a_transaction_from_copies_that_have_yet_to_meet` is expected to fail. No test plays the losses that are never noticed.
