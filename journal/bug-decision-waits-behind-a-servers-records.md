# A decision waits behind all that the host's servers have written before

New. Open.

## How it showed
A server writes records of its own faster than the disks of its group take them, and does not wait for its forces. Commits that are born on its host, or need a vote from there, then take longer than 5 s. Nothing is lost.

Seed 72007868 of the simulator showed it: a server wrote three times as fast as the disks for 3 s. The judge is unchanged, so a rare seed fails as `DecidedInTime`.

## The cause
A host proposes its records in the order in which they were written, and a force covers all before it. That queue is bounded in bytes, not in time: new transactions are refused at 64 MiB, and servers' records at 256 MiB.
So real disks must take less than about 50 MB a second for it to show.

## The fix
None was built. A lower limit would refuse records, which a server cannot take back, and would refuse large checkpoints on fast disks too.
Left to try: hold back a server's own writes and forces, in their order, while more than a second's work is queued, so that other records pass them.

## Tests
`a_server_that_writes_faster_than_the_disks_holds_up_no_decision` is expected to fail.
