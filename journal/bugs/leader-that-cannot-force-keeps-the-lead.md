---
state: fixed
---
# If a birth host is cut from two of its five guardians while a third's disk hangs, its commits stay undecided, with their locks, until one of those faults ends

Found by an independent check, on real processes.

## How it showed
Of six replicas one disk hung, and the ward was cut from two guardians. A commit stayed undecided, with its locks, for as long as that lasted, although four sound guardians reached each other.

## The cause
A leader showed that it was in charge by a poll, which needs no disk. So the guardians' doubt was dispelled each time.

## What was tried
In 676feb27 a leader left probes unanswered once its next entry had waited for half a second, if the followers that it could not reach would complete the quorum.
That [deposed wards beside disks that were merely slow](ward-that-made-way-deposes-every-successor.md), which is the commoner fault. A repair failed too, and both were undone.
A leader cannot tell cut from dead, or hung from slow, so any threshold deposes some healthy ward.

## The fix
Nobody is deposed. If a leader lacks a quorum, and a follower has left three polls unanswered, it sends that follower everything by way of another member too. The follower replies the same way. See [the design](../detours-between-replicas.md).

## Tests
`a_birth_host_that_can_poll_a_majority_but_not_force_goes_around_its_cut_links` and `a_ward_that_cannot_force_does_not_keep_four_sound_guardians_from_deciding`. `stories/detours.rs` has the rules of passing on.
