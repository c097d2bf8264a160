---
state: fixed
---
# A save could take more room than the cleaner's reserve, and the disk then stayed full

New.
Found by the simulator.

## How it showed
A host whose disk was nearly full wrote nothing more and never opened again, although most of its log was garbage. Seed 5010791 of the simulator showed it.
With a little more room, the cleaner wrote one large ledger again and again, and the host took no entries meanwhile.

## The cause
The size of a save left out the frames around uncommitted entries and around the parts of a snapshot. A restart point began with only the reserve left, and did not fit.
Frames reach the disk in order, so nothing that could make room was written after it. The same shortfall made a ledger that had just been saved look like garbage.

## The fix
Those frames count, in the reserve and in what is live. A save or a restart point, which win nothing back, waits until it fits beside the reserve.
The ledgers are measured whenever a save is put off, so the reserve still grows with them.

## What it costs
A disk with less room than the reserve and one more save makes no saves. Damage there is salvaged from an earlier one.

## Tests
`the_reserve_has_room_for_the_frames_of_a_save` and `a_save_of_many_short_entries_takes_no_more_than_was_reckoned`.

## An independent check
By reading only: the reserve counts no less than before, and the passes that win room back do not wait for the room that saves now wait for.
