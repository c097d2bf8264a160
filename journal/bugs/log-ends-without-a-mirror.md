---
state: fixed
id: L5
---
# A log that stopped on a full disk, or just after a seal, did not outlive the loss of its last page or file

L5.

Found by an independent check of the mirror, by reading.

## How it showed
If a host stopped while its disk had no room for a spare, or between the end of one segment and the first force of the next, and then lost the last page or file of its log, it counted as a lost disk.
Three such hosts of a group waited for the last resort, and a commit that was on just those three pages was lost. The first segment of a new log was as exposed.

If it lost the sealed file or its last page instead, it could count as an old disk: its log lacked its last forces, and did not know. The crash had let the next segment's first force through over the mirror's end and seal, but over neither its start nor with any header.

## The cause
[The mirror](last-page-of-three-logs.md) is in the next spare, and forces went on without it while there was none. So a mirror without a frame of its segment could not show that there was none.
And nothing but the sealed file showed that its mirror had begun to give way.

## The fix
- A seal waits until the next segment has its mirror, and the last file does not count as room. A force also waits for a spare that the disk has not refused.
- A spare that is made before the first force that it is to mirror gets a *vacancy* with its label, in the same sector. That force overwrites it. So a start knows an empty segment, and makes its file anew.
- The next segment's label names each seal before the seal counts. A mirror that was torn afterwards ends before that place, so the log knows of its hole.

A log still [takes its last file if only cleaning can win another](cleaning-in-the-last-file.md).

## What it costs
A host with guardians needs one segment more on its disk, and keeps one more spare, up to the same four. A disk that had no more room than its reserve before the upgrade takes no entries until it has that.
The last force of each segment overlaps no other, and takes three fsyncs in a row in place of two side by side. That was not measured. The format stays 7: a vacancy is no header, so earlier builds ignore it.

## Tests
`a_log_that_stopped_just_after_a_seal_outlives_the_loss_of_its_last_file`, `so_does_one_that_had_no_room_for_a_spare` and `nor_is_one_whose_seal_has_gone_too` were expected to fail.
New are `no_crash_on_a_disk_of_any_size_makes_the_loss_of_the_last_file_a_hole`, `the_first_force_of_a_log_waits_for_its_mirror` and `a_mirror_that_came_after_the_first_force_does_not_pass_for_that_of_an_empty_segment`.
The store's tests of rot now harm the mirror too, since a new log's first force has one.

## An independent check
On real processes, four hosts went through 175 rounds with 48,000 commits. As a rule one was killed at some write or fsync just after a seal, then all were killed, and most lost their last file, page or mirror.
Some runs had full disks or slow fsyncs, began on logs of 7223469, or took turns with 4923c7d4. No balance was wrong, and no operator was needed. Where the file of an empty segment was lost, the earlier build had to salvage its log seven times, and this one never. No write was torn.

Two gaps were found. The earlier build has them too. In each, three hosts of a group count as lost disks.
- A start copies the last segment to its mirror only if that file is there. So the first segment of a new or rebuilt log has half a mirror for its first run, and so has one whose spare was damaged. Neither outlives the loss of its file.
- On a full disk, a last file that is cut short is not mended, since that asks for a free segment before it gives up the short one. The log then goes on over its whole mirror. A confirmed commit was lost so.
