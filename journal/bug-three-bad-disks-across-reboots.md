# Three bad disks of four, two of them restored across a reboot, lose a commit unnoticed

G5. Open.

## How it showed
If the three disks that hold a commit all go bad at once, and two or three of them are backups that start after a reboot, the group opens without that commit and says nothing. Another host may still show its part of the transaction.

## The cause
The commit is gone with its three copies. The group could only refuse to open, but it sees exactly what it would see after a power loss, with at most one empty disk, at the time of the backups.

## The fix
Only asking an operator after every power loss would cover it, even with all hosts back, which would break promise 2 for plain crashes. [The cases that a replica can see](bug-three-bad-disks.md) are fixed.

## Tests
`a_group_does_not_open_on_three_old_disks_whose_machines_have_rebooted` is expected to fail.
