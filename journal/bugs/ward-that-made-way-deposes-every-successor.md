---
state: fixed
---
# A ward that had made way deposed every successor, and one slow disk could make it give way

Found by an independent check, on real processes.
Both came with [the fix for a leader that cannot force](leader-that-cannot-force-keeps-the-lead.md).

## How it showed
Of six replicas, the ward was cut from two guardians, whose flushes took 45 ms. A third guardian's disk hung, or took 0.9 s. The term rose by ten a second, nothing was decided, and locks stayed.
With those two guardians dead instead, a disk of 0.9 s could get a healthy ward deposed. It then stayed closed for up to 20 s. Release 0.2.0 committed everything beside both slow disks.

## The cause
A trial needs no disk. So the guardian with the hung disk granted the ward's, but could never vote. Each such candidacy spoiled the guardians' election.
And the ward made way after half a second, which a disk that is merely slow can take. How it then lost its lead beside dead guardians was not traced.

## What was tried
A replica whose term waited for a stuck disk answered no trial, and a leader made way only after 2 s. On real processes six runs beside a cut then freed their lock within 2.8 s.
But beside dead guardians an independent check still saw wards deposed in two runs of nine, once until the run's end. A restarted ward also opened later than before. Perhaps the slow guardian, whose vote they needed, now refused their trials.

## The fix
No leader makes way for another's disk any more, as in 0.2.0. So the bug that this was meant to fix is open again. On real processes, one run of each case with a slow disk then passed.
Seed 460 failed while that repair was in, with a store that waited for commits between hosts that were well. It passes again, and was not traced.

## Tests
`a_ward_that_needs_a_slow_disk_decides_in_time` and `a_slow_disk_beside_two_dead_guardians_deposes_no_ward`.
