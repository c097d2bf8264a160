---
state: fixed
---
# A daemon spun for ever on an old retry in a lock's line whose deadline had passed

Admission parks such a retry until the backlog has a turn for it. It did so by making it due at its deadline, and counted on the end of an epoch to refuse it before that.
A deadline can pass between two epochs, if it is short or the daemon stands still. The retry was then due at once. If the backlog had no turn, it was taken and parked again without end, within one turn of the loop.
The daemon answered nobody, and grew by 2.4 GB in 90 s. The others took its log over, so no answer was wrong.

An independent check of early locks met it in both of its first two runs on real processes: a hot key on busy processors, and a fifth of the owners with deadlines of 30 or 100 ms. It needs no early locks.

A parked retry is now never due before an epoch has passed. The test is `an_old_retry_in_line_whose_deadline_has_passed_is_looked_at_once_and_then_refused`.
