---
state: fixed
id: L12
---
# With one replica, removing or losing a birth host closed other hosts' stores for ever

L12.
Found by the independent reviews of `7223469`.

## How it showed
A host was down while another, where its last commits were born, was removed or lost its disk. It then waited for that log at every start, with all its stores closed, and no command ended that. With two replicas an orderly removal did the same until the last resort.

## The cause
The coordinator log keeps a host's newest commits in the birth host's log. `remove` never asked who still needed that log, and a group with no replica could not be dissolved.

## The fix
- With one replica `coordinator_log` is off unless it is asked for, so a lost disk takes no other host's commits along.
- `remove` of a log's only replica needs every other host to answer. It waits until none has a transaction from there, in memory or in its ledger, and the host holds nobody's redo. Then it publishes in the map that the group is dissolved.
- If that cannot be, it refuses and names the hosts. `--accept-data-loss` goes ahead, and the stores that waited open.
- With two replicas `remove` reopens the host's log from its guardian, which has every commit. A reopening now gives a removed ward's seat to an executor.

## What it costs
With one replica a commit across hosts takes plain two-phase commit by default: three round trips and two forces in place of one and one. The outcomes of such a host's transactions are forgotten as it is removed.

## Tests
`the_only_replica_of_a_log_is_removed_only_once_nobody_needs_it`, `with_one_replica_a_lost_host_takes_no_other_hosts_stores_along`,
`stores_that_wait_for_a_log_with_no_replica_left_open_at_the_operators_word` and `with_two_replicas_the_guardian_of_a_removed_host_answers_for_it`. In both first reproducers the removal is now refused.

## An independent check
A birth host was removed under load, with and without the coordinator log, and also beside a participant that restarted or was paused; all other hosts were killed as soon as the command returned. In six runs every store opened with every commit. The first test fails when the command asks nobody, and both reproducers pass.
