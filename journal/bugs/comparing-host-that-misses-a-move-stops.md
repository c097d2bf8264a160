---
state: fixed
---
# A host that was cut off during its roll call stopped without need if its guardians changed members meanwhile

Found while [its sibling](paused-host-took-a-move-for-a-revival.md) was being fixed.

## How it showed
A host is elected after a power loss, and is cut off before it has compared its log. Its guardians take over and replace a member, and the cut ends while the host still waits. It hears the new roster, and stops with "this host's log is not the one that its guardians have".

## The cause
It lacks the last entries of its epoch. So it cannot yet tell whether it was elected in that epoch, or after its end by former members with old disks.

## The fix
It need not tell yet. It enters the new epoch, where it serves nothing until it has fetched the log and is elected again.
Only if that log has a batch of its host which it did not find when it first opened was its election void. It then stops as overruled.

## Tests
`a_comparing_host_runs_on_although_it_has_missed_the_end_of_its_epoch`. `one_host_in_reach_that_knows_of_a_move_keeps_the_former_members_from_serving` has the void election.
