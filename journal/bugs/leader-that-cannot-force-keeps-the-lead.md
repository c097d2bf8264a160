# A birth host that can poll a majority, but not force on one, keeps the lead

Found by an independent check, on real processes. Fixed.

## How it showed
Of six replicas one disk hung, and the ward was cut from two guardians. A commit stayed undecided, with its locks, for as long as that lasted, although four sound guardians reached each other.

## The cause
A leader showed that it was in charge by a poll, which needs no disk. So the guardians' doubt was dispelled each time.

## The fix
A leader leaves probes unanswered once its next entry has waited for [two seconds](ward-that-made-way-deposes-every-successor.md), if the followers that it cannot reach would complete the quorum. Slow disks alone depose nobody, since no other leader would do better.

## What it costs
Nothing without those two faults.

## Tests
`a_birth_host_that_can_poll_a_majority_but_not_force_makes_way` and `a_birth_host_is_not_deposed_for_slow_disks_beside_a_dead_guardian`.
