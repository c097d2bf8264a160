# A disk is old unnoticed if its last writes before a crash read as zeros, and their mirror cannot be read

Found by reading, and then played in a test. Open.

## How it showed
The log's last force was damaged, and the same page of its mirror was unreadable. The start took that for a torn tail. The disk then counts as one of the two bad ones that its group bears.

## The cause
A page of the mirror that cannot be read counted as holding nothing.

## What was tried
If the log still has the frame's header, it now counts as damaged, and is rebuilt.
Without the header, the disk holds the same bytes as a sound log that ends there, beside one bad page. To call that damaged would let one bad page on each of three hosts stop a group until the last resort, which is what [the mirror](last-page-of-three-logs.md) is there to prevent.

## Tests
`a_damaged_last_force_whose_mirror_cannot_be_read_is_no_torn_tail` passes. `an_erased_last_force_whose_mirror_cannot_be_read_is_noticed` is expected to fail.
