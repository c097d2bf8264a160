---
state: bound
---
# With four replicas, the log of a dead host replaces no guardian that dies later

Fixed for six replicas, but not for four.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
A ward dies and is neither replaced nor removed. Guardians that died after it were not replaced, however much later that was. So that log lost its majority with the second of them, or with the first in a group of four. Nothing is lost.

## The cause
Only a leader notices a dead guardian, and guardians elected one only when somebody had a question. In a group of four the dead ward also keeps the one seat that can be spared, and a move needs a majority.

## The fix
Guardians that miss their leader's polls for a whole `grace_s` elect one of themselves, which replaces the dead. That costs a few polls in each such period.

No fix exists for a group of four after the second death. Two guardians cannot tell it from a cut between them and the other two, and no promise covers two replicas of four. If they reopened the group by themselves, that
[would lose commits beside a machine that was set back](reopening-from-a-set-back-survivor.md).
Before the second death, the ward's seat could be lent to another host. That was not built. A host that finds itself out of its own group stops as removed, and the holder of that seat dissolves the group, so a slip would delete the log of a host that is only away.
Four replicas are the default only on four or five machines, where at most one is spare. `fleet replace` or `fleet remove` of the first host closes the window, and `AmalgamGroupAtRisk` asks for that.

## Tests
`a_dead_hosts_group_replaces_the_guardians_that_die_later` and `an_idle_ward_that_is_well_keeps_its_term`. With four replicas, `a_group_outlives_a_ward_and_a_guardian_that_die_long_after_each_other` is expected to fail.
