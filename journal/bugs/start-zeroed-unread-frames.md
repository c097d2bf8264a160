---
state: fixed
---
# A start wrote zeros over intact frames when one read failed

New.
Found by the independent check of [another fix](unreadable-sector.md).

## How it showed
In a test, a disk failed to read a page for a moment during a start. The start succeeded, and the confirmed frames on that page were gone for good.

## The cause
A start reads the end of the log a second time to write it back, and zeros had come to stand in for [pages that cannot be read](unreadable-sector.md).

## The fix
It writes back the bytes that it has replayed. In the segment before those, it leaves out the pages that it could not read.

## Tests
`a_read_that_fails_for_a_moment_during_a_start_destroys_nothing`.

## An independent check
A page that stayed unreadable through a start from the last save [was still overwritten](start-zeroed-a-page-before-the-save.md), which is fixed.
