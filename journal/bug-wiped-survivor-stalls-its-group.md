# A survivor that is wiped during a reopening can stall its group until the last resort

New. Open.

## How it showed
If a reopening has proposed its handover, and a survivor loses its whole disk before the newcomers have caught up, the group says that too few copies are left, although the missing members are back with theirs. Nothing is lost: the other survivor has
the whole log, and `fleet refound` goes on from that.

## The cause
The wiped survivor [must take the handover back](bug-restored-survivor-forgot-its-vote.md), since the operator may have relied on it. So the epoch ends. In the next one it counts as lost, for it may have forgotten promises there. So do the newcomers and
the members that were left out.

## The fix
None was tried. A replica that is rebuilt from a handover could be spared the suspicion if enough of the next members answered it as current in the old epoch, since the next can then have had no majority.

## Tests
`a_survivor_that_is_wiped_after_the_handover_was_proposed_stalls_nothing` is expected to fail.
