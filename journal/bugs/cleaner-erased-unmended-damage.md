---
state: fixed
---
# The cleaner reused damaged segments whose records no replica had

New.
Found by the independent check of [another fix](rot-on-every-disk.md).

## How it showed
One record could not be read on any of four disks. The other groups went on writing, and the segments with that record were reused. When one disk read right again, it was too late.

## The cause
What a readback does not find is in no index, and so passed for garbage. But a read may fail only for a while, and in a segment of format 4 one bad header hides all the intact frames after it.

## The fix
The cleaner stops at the first damaged segment for as long as a replica lacks records that it may have held. Those may be fetched into the reserve of a full disk.
A replica that cannot take entries does not learn that a record is no longer needed, so the answer to a fetch now says so.

## What it costs
While a damaged record has no copy anywhere, the logs grow, and in the end fill their disks. `Fetched` has one more field.

## Tests
`damage_that_no_replica_can_mend_is_not_cleaned_away` and `a_hole_in_the_oldest_segment_does_not_keep_a_disk_full`.

## An independent check
The fix [could keep a returning guardian's disk full](hole-held-the-cleaner-for-new-records.md), also [after a restart](fetch-past-a-hole-fills-the-disk.md), and [one answer freed all holes](one-answer-wrote-off-every-hole.md). All three are fixed.
