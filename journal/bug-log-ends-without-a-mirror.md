# A log that stops on a full disk, or just after a seal, does not outlive the loss of its last page or file

L5. Open.

## How it showed
If a host stops while its disk has no room for a spare, or between the end of one segment and the first force of the next, and then loses the last page or file of its log, it counts as a lost disk.
Three such hosts of a group wait for the last resort, and a commit that was on just those three pages is lost.

If it loses the sealed file or its last page instead, it can count as an old disk: its log lacks its last forces, and does not know. The crash must have let the next segment's first force through over the mirror's end and seal, but over neither its start nor with any header.

## The cause
[The mirror](bug-last-page-of-three-logs.md) is in the next spare, and forces go on without it while there is none. So a mirror without a frame of its segment cannot show that there was none.

## The fix
Nothing was tried. A force that waited for a spare would stop the cleaner of a full disk for good, unless the reserve had one more file that it never uses.
Left to try: such a file. Every force would then have a mirror, and an empty one would show an empty segment. And a label that names each seal before the next force starts, which costs an fsync in each segment.

## Tests
`a_log_that_stopped_just_after_a_seal_outlives_the_loss_of_its_last_file`, `so_does_one_that_had_no_room_for_a_spare` and `nor_is_one_whose_seal_has_gone_too` are expected to fail.
