---
state: fixed
---
# A crash loop on a full disk could use up the cleaner's reserve

New.
Found by the independent check of [another fix](full-for-ever.md).

## How it showed
A host whose disk was full, and which was started again and again and each time died before it had cleaned a segment, in the end refused all work until its disk was made larger.

## The cause
Each start wrote the promises of its replicas, and no room is kept for that. A pass that a crash cut short wrote promises and rosters again, and a start wrote all spare records again if one was missing.

## The fix
A start that finds the disk down to its reserve cleans first. Its replicas do nothing until there is room, or the cleaner can win none back, and the marker stays as it was. A pass or a start writes only what is not yet in a later segment.

A loop of crashes on another host did the same, since each start makes its peers write promises too. While the cleaner needs all that is left, a host now ignores new incarnations and terms, which are repeated.

## What it costs
Such a start votes only after it has read its log. It could take no entries before then anyway.

## Tests
`any_number_of_restarts_on_a_full_disk_leave_the_cleaner_its_reserve` and `a_crash_loop_of_its_guardians_leaves_a_full_disk_its_reserve`.

## An independent check
By reading only. An operator's check of the host still writes one frame while its start is put off.
[The word of a last resort was taken during that time](last-resort-vouches-for-a-replacement.md), which is fixed.
