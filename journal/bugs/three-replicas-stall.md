---
state: fixed
id: G8
---
# With three replicas, a dead host and a restarted daemon left a majority that decided nothing

G8.
Found by the independent reviews of `7223469`.

## How it showed
A birth host died and one of its two guardians restarted. A lock on another host was still held after 15 s.

## The cause
The restarted disk might have been old, so the gate needed both other replicas.

## The fix
A start that finds its marker has forgotten nothing, and so counts towards its own majority. After a reboot it still [has to wait](power-loss-with-a-host-down.md), but the operator's word now ends that.
The installation guide takes four machines.

## What it costs
With an odd number of replicas, a machine that is set back together with its marker can make a majority with those that missed a commit, as it could already without a restart.

## Tests
`beside_a_dead_host_all_other_daemons_may_restart_at_once`, with three to six replicas, and `beside_a_dead_host_the_other_daemons_restart_without_an_operator`. With the defaults the simulator no longer excuses
the restarts of an odd group. In the first reproducer the lock is now free after 0.2 s.

## An independent check
Three real daemons, one of them dead, went through 63 rounds in which the others were killed under load, also as they started. Every lock was free within 1.2 s, and the first reproducer took 0.2 s.
The rule that a majority will do also let [an added host open too early](added-host-opened-on-a-word.md).
