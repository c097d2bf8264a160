---
state: fixed
---
# A start from the last save wrote zeros over a page that it could not read

New.
Found by the independent check of [another fix](start-zeroed-unread-frames.md).

## How it showed
In a test, a page of the last segment could not be read during a whole start, and read right afterwards. Its frames were gone from that disk for good.

## The cause
Such a page before the last save does not stop the start, which writes the whole segment back. The [earlier fix](start-zeroed-unread-frames.md) left out unread pages only in the segment before.

## The fix
The start leaves out every unread page before the log's end, and the label if that is on one.

## Tests
`a_start_from_the_last_save_leaves_alone_the_pages_that_it_cannot_read`. The failing disk of `a_read_that_fails_for_a_moment_during_a_start_destroys_nothing` now takes a rule, and fails the same reads as before.

## An independent check
By reading, no write of a start touches a page before the end that it could not read. With an unreadable sector among the flaws on all four disks, 1,500 runs of the replicas' fuzzer lost nothing, but those sectors never read right again.
