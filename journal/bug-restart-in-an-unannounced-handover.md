# A restart keeps the followers from completing a handover whose leader was lost

New. Open.

## How it showed
A ward dies between committing the move of a dead guardian's seat and announcing it, and one of the two guardians that stay restarts within about two seconds. Three of the new four replicas then run, and decide nothing until the ward or the dead guardian is back, or an operator reopens the log.

## The cause
The one that has restarted is at the gate of the old epoch, where only one other answers. [It takes no part in the completion](bug-unannounced-handover.md), since an old disk could have forgotten a vote in a later term, whose leader overwrote the handover.

## The fix
None was built. After a reboot the two see the same in both histories, so the wait is needed. After a restart of the daemon alone the marker proves the disk, and such a replica could take part from the gate. That is left to try.

## Tests
`a_restart_delays_no_handover_that_was_never_announced` is expected to fail.
