---
state: fixed
---
# After an upgrade, a reopening waited for its dead ward until every daemon had restarted once more

New.

Found by an independent tester of the operator's commands, on real processes.

## How it showed
A fleet was upgraded from a version without the file `machine`, and later two hosts of a copyset died. `fleet reopen` ran into its timeout, since each newcomer said that it was on a new machine and waited for the dead ward. Nothing was lost.

## The cause
Without that file every host starts as a replacement. Such a run [must be heard by all in each seat that it takes later](late-replacement-in-a-reopened-group.md), however long it has been in service.

## The fix
A log that has been in service and names no machine is of an earlier version. Its host is still a replacement at the gates of its start, but it does not claim its own seat until it has passed.
So its guardians can tell it of another machine, as they would if a backup from before the upgrade were restored elsewhere. If none does, the seats that it takes later have the usual gate.

## What it costs
A directory of the earlier version that is copied to a new machine, before any guardian has heard the old one in this version, is not told from an upgrade in those later seats.

## Tests
`a_host_that_was_only_upgraded_takes_a_seat_beside_a_dead_ward`, and `but_not_if_its_guardians_know_it_from_another_machine` for the exception.

## An independent check
On real processes the first case passes. The bug returns, in three runs of three, if the upgraded daemons are restarted once while they wait at the gate for the last host.
The first run has stored its peers' machines by then, so the second no longer takes its log for one of an earlier version. Nothing was lost.
