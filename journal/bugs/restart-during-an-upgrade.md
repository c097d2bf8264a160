# A host that restarts in the middle of an upgrade passes for moved until its next restart

New. Open.
Found by an independent tester who attacked [an earlier fix](upgraded-hosts-passed-for-moved.md), on real processes.

## How it showed
If a daemon is restarted while it waits for the last hosts of an upgrade, and is later given a seat by `fleet reopen`, it says that it is on a new machine and waits for the dead ward.
`amalgam fleet vouch --old-machines-are-off` ends that, and one more restart after the upgrade prevents it. Nothing is lost.

## The cause
A start knows an upgrade by a log that names no machine. The first run has noted those of its peers at the gate, but has not lived to write the file `machine`.

## The fix
None was built. Any log without that file could count as upgraded, but so would a `log/` that was copied alone to a new machine, and that must be heard by all.

## Tests
`and_one_that_was_restarted_while_it_waited_for_the_last_upgraded_host` is expected to fail.
