---
state: open
kind: wrong answer
---
# If most of a group lose power within a second of a reader's commit, `outcome` says "aborted, or changed nothing"

Found by reading, and then played in a test.

## How it showed
The owner is told `committed`, and most of its group then lose power. `outcome` now says "aborted, or changed nothing", and `resolve` gives false. No data is lost, since the transaction changed nothing.

## The cause
A reader's decision is only proved, from the memory of the replicas.

## Why no fix exists while readers wait for no disk
In one history the reader commits just before the power loss. In the other it is still working. Both leave the same disks, so no later answer can tell them apart.
A force for each reader would end that. But a read-only vote exists to spare that force, and the manual promises it.

## Tests
`a_reader_is_still_called_committed_after_a_power_loss_at_once` is expected to fail.
