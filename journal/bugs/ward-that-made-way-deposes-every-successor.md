# A ward that had made way deposed every successor, and one slow disk could make it give way

Found by an independent check, on real processes. Fixed.
Both came with [the fix for a leader that cannot force](leader-that-cannot-force-keeps-the-lead.md).

## How it showed
Of six replicas, the ward was cut from two guardians, whose flushes took 45 ms. A third guardian's disk hung, or took 0.9 s. The term rose by ten a second, nothing was decided, and locks stayed.
With those two guardians dead instead, a disk of 0.9 s could get a healthy ward deposed. It then stayed closed for up to 20 s. Release 0.2.0 committed everything beside both slow disks.

## The cause
A trial needs no disk. So the guardian with the hung disk granted the ward's, but could never vote. Each such candidacy spoiled the guardians' election.
And the ward made way after half a second, which a disk that is merely slow can take. How it then lost its lead beside dead guardians was not traced.

## The fix
A replica whose term waits for a stuck disk answers no trial. A leader makes way only after 2 s, which covers two flushes of any disk that does not count as stuck. At the end of a segment an entry can wait for more.
Neither was enough alone: in the replicas' test, some hung disks or some slow ones still left a commit undecided.

## What it costs
Beside a hung disk and such a cut, a decision takes 2.2 s, where it took 0.9 s with quick disks.

## Tests
On real processes, three runs beside dead guardians then committed everything, and six beside a cut freed their lock within 2.8 s. Disks of over a second beside dead guardians were not tried there.
`a_ward_that_cannot_force_does_not_keep_four_sound_guardians_from_deciding` and `a_slow_disk_beside_two_dead_guardians_deposes_no_ward`.
