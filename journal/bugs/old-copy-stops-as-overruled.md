---
state: fixed
---
# An old copy of a host stopped as overruled, and not as replaced

Found by the simulator, with seed 4785074604081250 at `27c69c5c`. Plans only changed its timing.

## How it showed
A copy of a host had just been elected, and was paused while it compared its log. A newer copy replaced it, and moved a guardian.
The old one woke, heard the new roster, and stopped with "start it again to take theirs". An operator who did so could have displaced the newer copy. No answer was wrong.

## The cause
The same as for [a host that misses a move](comparing-host-that-misses-a-move-stops.md): it lacked the last entries of its epoch, and so was taken for one that former members had elected.
It had committed nothing beyond the handover, as we first guessed: it had applied entry 49, and the epoch ended at 76.

## The fix
That rule is gone. The copy enters the new epoch like any other, is refused there for its incarnation, and stops as replaced.

## Tests
`an_old_copy_that_was_comparing_its_log_stops_as_replaced_although_its_group_has_changed`.
