# Three bad disks of four, two of them restored across a reboot, lose a commit unnoticed

G5. Open.

## How it showed
If the three disks that hold a commit all go bad at once, and two or three of them are backups that start after a reboot, the group opens without that commit, and says so only if the fourth replica is ahead of them all. Another host may still show its part of the transaction.

## The cause
The commit is gone with its three copies. The group could only refuse to open, but if the fourth replica has heard nothing since the backups, it sees exactly what it would see after a power loss at that time, with at most one empty disk.
If the fourth is ahead of them all, the group sees what two bad disks and a rebooted laggard would show, which lose nothing.

## The fix
Only asking an operator after every power loss would cover it, even with all hosts back, which would break promise 2 for plain crashes. [The cases with markers or two empty disks](bug-three-bad-disks.md) are fixed.

A fourth replica that has committed what all three others lack knows that two disks are bad, and [raises an alert](bug-three-old-disks-in-silence.md). Left to try: it could also wait for a word about the third. The present word cannot say that, since it is about all disks.
One that remembers later incarnations than their disks do could even prove them old.

## Tests
`a_group_does_not_open_on_three_old_disks_whose_machines_have_rebooted` is expected to fail.

## An independent check
By reading, the proof holds only if the fourth replica is no newer than the backups. This file claimed it for every case, and now says what a newer one could see.
