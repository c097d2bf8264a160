---
state: fixed
---
# On a full disk, a last file that was cut short was not mended from its mirror

New.

Found by an independent tester of [the mirror](log-ends-without-a-mirror.md), on real processes.

## How it showed
Three hosts with full disks lost power, and the end of their last files, or just a page that held nothing. Their mirrors were whole, but they counted as lost disks, and all groups waited for the last resort. More room came too late.

## The cause
Such a file is made anew. A start asked for a whole segment of free room before it removed the old one. Without that it salvaged the log, and went on in the mirror's file.

## The fix
The old file's room counts. If that is not enough, the start gives up its last spare, once the mirror's label has the latest marks.
If the disk refuses even then, [the log still ends in a hole](cleaning-in-the-last-file.md).

## What it costs
The log has one spare less until the disk has room.

## Tests
`nor_does_it_on_a_full_disk`, which follows `the_loss_of_the_last_page_or_file_loses_no_frame_whenever_the_start_is_cut_short`.

## An independent check
On real processes, the tester's case of a file that is cut short now keeps its commit, as did [the rounds with full disks](half-a-mirror.md#an-independent-check).
By reading, a disk that shows enough room and then refuses the new file has lost the old one by then. That host counts as a lost disk, as it did before, but has less to salvage. This was not tried.
