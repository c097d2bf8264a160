---
state: fixed
---
# A host that restarts in the middle of an upgrade passes for moved until its next restart

New.
Found by an independent tester who attacked [an earlier fix](upgraded-hosts-passed-for-moved.md), on real processes.

## How it showed
If a daemon is restarted while it waits for the last hosts of an upgrade, and is later given a seat by `fleet reopen`, it says that it is on a new machine and waits for the dead ward.
`amalgam fleet vouch --old-machines-are-off` ends that, and one more restart after the upgrade prevents it. Nothing is lost.

## The cause
A start knows an upgrade by a log that names no machine. The first run has noted those of its peers at the gate, but has not lived to write the file `machine`.

## The fix
That run now also notes its own machine, in its own seat, which is otherwise blank. A start on the same machine reads that as an upgrade under way. The note goes once the host has passed its gates, or has heard of another instance.
Any log without the file could have counted as upgraded, but so would a `log/` that was copied alone to a new machine.

## What it costs
One more write in an upgrade.

## Tests
`a_host_that_restarted_during_its_upgrade_takes_a_seat_beside_a_dead_ward`.
