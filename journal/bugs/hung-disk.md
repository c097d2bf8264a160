---
state: fixed
id: H2
---
# One hung disk left transactions undecided for as long as it hung

H2.
Found by the independent reviews of `7223469`.

## How it showed
A host's file system was frozen. Once 32 MB waited for it, the next transaction born there stayed undecided, with its locks on other hosts, although three replicas were sound.

## The cause
The ward proposed nothing more, but still answered its guardians' probes, which needs no disk. With six replicas, a guardian with a hung disk could win a takeover and block it in the same way.

## The fix
A leader leaves probes unanswered if it cannot append and its disk has been stuck for a second, whether hung or full. The others then take over. Such a host also refuses new work.
Stopping the daemon would have been simpler, but a stall that many disks share would then stop them all.

## Tests
`a_ward_whose_disk_hangs_does_not_keep_three_sound_replicas_from_deciding` and `a_guardian_whose_disk_hangs_does_not_keep_four_of_six_from_taking_over`. The first reproducer is now refused at its begin. A copy that begins before the disk is stuck, and commits afterwards, is decided in time.

## An independent check
Both tests fail without the fix. The refusal of the first reproducer is right, since that host could decide nothing. With real daemons and a frozen file system, transactions that had begun earlier were decided in time:
in 0.13 s if born on that host, at once if it voted implicitly, and in 3.1 s if its vote was awaited.
