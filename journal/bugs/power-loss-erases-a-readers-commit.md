---
state: fixed
---
# If most of a group lose power within a second of a reader's commit, `outcome` says "aborted, or changed nothing"

Found by reading, and then played in a test.

## How it showed
The owner is told `committed`, and most of its group then lose power. `outcome` now says "aborted, or changed nothing", and `resolve` gives false. No data is lost, since the transaction changed nothing.

## The cause
A reader's decision is only proved, from the memory of the replicas.

## The fix
No answer of "committed" can last without a force. In one history the reader commits just before the power loss, and in the other it is still working. Both leave the same disks.

So the question has changed to one that has a lasting answer: did it take effect? The log names only the commits that do, and all of those are forced. A reader is `no_effect` from the start, as an abort is.
[The design](../ids-and-outcomes.md) has the options.

## Tests
`no_loss_of_power_changes_what_is_said_of_a_reader`. The simulator fails any run in which two askers hear different definite answers. The planted bug is `reader-is-logged`.
