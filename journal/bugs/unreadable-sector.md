---
state: fixed
id: H13
---
# A sector that could not be read kept its host down for good

H13.
Found by the independent reviews of `7223469`.

## How it showed
Every start failed with an input/output error, even if the sector was in a spare. One flipped bit in the file `cluster` did the same.

## The cause
A failed read was never taken for damage.

## The fix
A read that fails with `EIO`, or with a file system's word for a bad checksum, is repeated page by page, and zeros stand in for the pages that fail. Their frames are then damaged like any others.
An unreadable page at the log's end is damage too, since it may have held more. Other errors, such as a lack of open files, still stop the daemon and change nothing. The file `cluster` is written again if the labels name the cluster.

## Tests
`an_unreadable_page_is_damage_only_if_it_may_have_held_a_frame`, `a_bad_sector_is_a_loss_and_a_lack_of_open_files_is_not` and `lost_headers_labels_and_sectors_on_all_four_hosts_lose_nothing`. The first reproducer passes in all its forms.

## An independent check
The tests fail when a failed read is no damage, and the first reproducer passes. None failed when an unreadable end passed for a torn tail, so `an_unreadable_page_is_damage_even_if_nothing_vouches_for_its_frames` was added. The fix had brought [a bug of its own](start-zeroed-unread-frames.md).
