---
state: open
kind: delay
note: >
  It must be started again. Nothing is lost.
---
# A host that is cut off during its roll call stops without need if its guardians change members meanwhile

Found while [its sibling](paused-host-took-a-move-for-a-revival.md) was being fixed.

## How it showed
A host is elected after a power loss, and is cut off before it has compared its log. Its guardians take over and replace a member, and the cut ends while the host still waits. It hears the new roster, and stops with "this host's log is not the one that its guardians have".

## The cause
It lacks the last entries of its epoch. So it cannot yet tell whether it was elected in that epoch, or after its end by former members with old disks.

## Left to try
Fetch those entries first, and stop only if they do not continue its log.

## Tests
`a_comparing_host_runs_on_although_it_has_missed_the_end_of_its_epoch` is expected to fail.
