# Three bad disks of four lose a commit unnoticed if the fourth replica knows of no commit that they all lack

G5. Open.

## How it showed
If the three disks that hold a commit all go bad at once, two or three of them are backups that start after a reboot, and the fourth replica has seen no commit since the newest of those backups, the group opens without that commit. Another host may still show its part of the transaction.

## The cause
The commit is gone with its three copies, so the group could only refuse to open. Take the newest backup, and say that the fourth has heard nothing since. Now let that machine lose power at the moment of the backup instead, and let the others be as they are.
Every replica sees the same in both histories. In the second no commit was lost. If all three backups are of one time it is a plain power loss, after which the second promise demands that the group opens by itself.

## The fix
Only asking an operator after every power loss would cover that. [The cases with markers or two empty disks](bug-three-bad-disks.md) are fixed, and so is [a fourth replica that is ahead of all three](bug-three-old-disks-in-silence.md).

Two narrow cases lie outside this proof, and nothing was built for them. The fourth may have seen no commit since the backups, but restarts of those hosts, whose incarnations would give the disks away.
And two backups may be older than the third, which shows one bad disk. To wait there would stall every power loss in which one disk is lost and one replica rests.

## Tests
`a_group_does_not_open_on_three_old_disks_whose_machines_have_rebooted` is expected to fail.
