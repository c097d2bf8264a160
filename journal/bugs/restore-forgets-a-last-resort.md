---
state: fixed
---
# A restore from a cut after `fleet refound` opened a service with a superseded copy

Found by an independent check, on real processes.

## How it showed
`refound` had lost a named service's newest copy, so the service [waited for the operator's consent](last-resort-serves-a-superseded-copy.md). A backup took a cut meanwhile.
The cluster that was restored from it opened the service with its older copy, and neither command said so.

## The cause
The doubt follows from the rosters of the last resort, and a new cluster has none of those. [`rescue` overlooked them too](rescue-overlooks-a-last-resort.md).

## The fix
A cut marks each such service's newest copy as outdated, as a rescue does with one that it knows to be superseded, and says so in a note.
Cuts of 0.3.0 lack the mark.

## Test
`a_superseded_copy_stays_closed_in_a_restore_from_after_the_last_resort`.
