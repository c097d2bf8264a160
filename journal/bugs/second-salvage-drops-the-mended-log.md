---
state: fixed
---
# A log that had just been mended was thrown away by the next start

New.
Found by the simulator.

## How it showed
A host salvaged its damaged log, mended it from the others and said that it had caught up. It lost power 100 ms later, and came back without any entry since its last snapshot.
Where that befell all four replicas, acknowledged commits were gone and the group stayed closed. Seed 5005443 of the simulator showed it with one such disk and one replacement.

## The cause
A label names the save that ends a salvage only 250 ms later. Until then a start meets the same hole and salvages again, and takes every entry beyond the hole for loose.
The promises that ended the first salvage then dropped all loose entries, as they rightly do in a plain replay. Here those were the mended log itself.

## The fix
Beyond a hole, promises leave the loose entries alone. Running checksums still decide which of them belong to the log, and a change of epoch still drops them.

## Tests
`logs_that_were_mended_a_moment_before_a_power_loss_stay_whole`. The earlier tests of crashes in a salvage have such short segments that a new label always came first.

## An independent check
By reading only: an entry that is kept in this way joins a log only by its running checksum, and promises of another epoch or replica still drop it.
