---
state: fixed
---
# After a power loss, the last few retries could be turned away from a busy key for seconds

Found by the simulator.

## How it showed
A transaction was refused as `overload` again and again, and committed over 5 s after the hosts had started. The cluster had long been calm.

## The cause
A retry that has been failing for a second was marked as backlog, and a lock lets only one such try wait. Retries that need a dead host are backlog too, and keep coming.

## The fix
Those get no such mark. Others get it only while their host has a crowd waiting to begin, or lacks spare room or budget. Otherwise they queue like first tries.

## What it costs
On a calm host, old retries now take places in a lock's queue that first tries had, and can lengthen their wait. That was not measured by itself. A commit has no further message or force.

## Tests
`what_a_power_loss_has_held_up_commits_within_five_seconds_of_the_start`.
