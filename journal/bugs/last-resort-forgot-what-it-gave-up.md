---
state: fixed
---
# Records that the last resort had given up could still come back, and those that it had kept could go

New.
Found by the independent check of [another fix](given-up-records-came-back.md).

## How it showed
In tests, a replica that had founded its group anew took the old records for the new ones of the same names. It did so if it had been damaged while it was being rebuilt, or if the frame with which it entered that epoch rotted.
And if the cleaner had just passed the snapshot before that frame, a start forgot all of its records.

## The cause
[The first fix](given-up-records-came-back.md) dropped the records beyond the ledger whenever that one frame was replayed, and only for a replica that was marked as salvaged. A replay that begins after a snapshot has no ledger yet.

## The fix
The promises now say where in the shared log the group was founded anew, and the last term that was kept. Every index drops the records before that place which the present ledger does not have from that term or an earlier one.
The cleaner also no longer writes back a record that it had read, if another has taken its name meanwhile. That was found by reading, and has no test.

## What it costs
`Promises` has one more field, of about 12 bytes for each last resort. A last resort that an earlier build made has no such note, and is replayed as before.

## Tests
`a_last_resort_forgets_what_lies_beyond_the_ledger_of_a_replica_that_was_being_rebuilt`, `what_a_last_resort_gave_up_stays_forgotten_although_its_frame_has_rotted` and
`a_last_resort_keeps_its_records_once_the_snapshot_before_it_is_cleaned_away`.
