# Damage to the promises that three disks have just made stalls their group

New. Open.

## How it showed
If three hosts of a group stop within a second of an election or a restart, and each has damage in the very frame that recorded it, the group waits for the last resort. That finds all of the log, so nothing is lost.
Within a second of a change of members, such a host gives up its whole log and keeps the files.

## The cause
A [salvaged](bug-rot-after-the-last-save.md) replica can fetch entries from the others, but not what it had promised. It knows that a promise is gone, and counts as a lost disk.

## The fix
None has been tried. New promises could be written again with the next force, in another page.

## Tests
`rotten_bits_in_the_latest_promises_of_three_hosts_stall_nobody` is expected to fail.
