---
state: fixed
id: G4
---
# An old copy of a host vouched for an empty disk, and a confirmed commit was lost

G4.
Found by the independent reviews of `7223469`.

## How it showed
Host 0 was set up again on a new machine while the old one and guardian 3 were cut off. The new one committed. Then guardian 1 lost its disk, and was rebuilt from the old copy and guardian 3, neither of which had the commit.

## The cause
The successor passed the gate on two answers. The third member never heard of it, and so did not refuse the old copy.

## The fix
A start on another machine, or from another directory, is a *replacement*, and passes only when every member has noted it. Any restart of a member voids all of its answers. It stays a replacement, over restarts too, until
it has passed: only then is the machine named in the file `machine`. A run that outbids a rival, or is stopped by one, becomes a replacement as well.

An old machine that boots again has its own name in that file. So each replica also stores the last machine that claimed each seat, and a start that is told of another becomes a replacement.

[A clone of a whole machine](cloned-machine-beside-a-bad-disk.md) cannot be told from a reboot.

## What it costs
A replacement beside a dead guardian waits for it, or for `amalgam fleet vouch --old-machines-are-off`. The first start after an upgrade counts as one. `disks_are_never_restored` waives the rule, since a copy of a host's directory is a restored disk.
Knocks, their answers and the promises on disk each gained an optional field.

## Tests
`a_replacement_waits_until_every_member_has_heard_of_it`, `a_replacement_goes_on_beside_a_dead_host_once_the_old_machine_is_said_to_be_off` and `an_old_copy_whose_daemon_restarts_does_not_push_out_its_successor`.
`a_replacement_must_also_be_heard_in_a_group_that_it_learns_of_late` covers moved seats, `an_old_machine_that_boots_again_must_be_heard_by_all_as_well` the way back, and the model has a counter-example for each rule. The simulator spoils a disk beside an old copy.
In the first reproducer the successor now commits nothing while the guardian is cut off. Aimed again, with the cut after the successor has opened, it loses nothing.

## An independent check
The first reproducer now waits, as it should. Aimed again with a successor that shares the machine id and the paths, as containers of one image do, it [lost the commit](clone-with-the-same-machine-id.md).
