---
state: fixed
id: G1
---
# Two old disks beside a silent replica lost a confirmed commit

G1.
Found by the independent reviews of `7223469`.

## How it showed
A commit was on hosts 0, 1 and 2. Hosts 0 and 1 were restored from backups while host 2 was down. After 1.5 s the group opened without the commit, and a reader saw half of
the transaction. The same happened if host 2 had answered, and then fell silent while the others were copying its log.

## The cause
The gate gave up on a silent replica, so that a group would open after a power loss that leaves one host down. To the three that are left, the two cases look alike.

## The fix
The gate has no timeout. A replica passes on the word of two that are current, or when it has heard everybody.

That alone would stall any two daemons that restart beside a dead host. So a daemon keeps a [marker](../../docs/guarantees.md#what-a-start-knows) in its machine's memory, and a start whose log reaches
it is current at once. Such a start raises only the random bits of its incarnation, or an old copy that restarts would outrank its successor. The step is random, since a snapshot of a machine can bring
a used marker back. The marker is written with one `pwrite` to a tmpfs, which needs no unsafe code.

`amalgam fleet vouch --no-disk-was-restored` does for the waiting replicas what a marker would have done. Bringing back the timeout instead would not have freed a group of three, or one with an empty disk.
The setting `disks_are_never_restored` keeps the old gate, and is off.

## What it costs
- [A power loss that leaves a member down](power-loss-with-a-host-down.md) now needs that member or an operator. So does the first start of a cluster or of an added host, until all its replicas have started.
- One write to a tmpfs in each turn in which an fsync ends. Such a write took under 1 µs by itself; whole commits were not measured.
- The operator's orders and the reports gained fields. The log's format is the same.

## Tests
`two_old_disks_wait_for_the_replica_that_knows_better`, `an_old_disk_that_has_heard_of_a_better_log_does_not_go_on_without_it` and the rest of `replicas/waits.rs` and `replicas/markers.rs`; on real
processes `two_old_disks_wait_for_the_host_that_has_the_commit` and the rest of `daemon/gate.rs`. The simulator's power losses lose the marker, and its rollbacks lose it, keep it or set it back.
The gate's model has the marker, and a counter-example for each of its rules. Both first reproducers now wait, and then read the commit, also if the restored machines have rebooted.

Seven stories of `replicas/gate.rs`, four of `stories/regroup.rs` and the replicas' fuzzer run under the setting with the same demands, and again with the defaults. One seed in four of the simulator has the
setting, and the tests run each seed both ways. With the defaults, `DecidedInTime` owes nothing to a replica that the gate must keep.

## An independent check
On real processes, with four to eight hosts of which one was dead, 280 rounds under load killed any daemons, also as they started, and in two rounds of three one machine rebooted or lost its log as well. Every lock was free within 1.6 s, and both first reproducers lost nothing.
The tests that moved under the setting demand what they did before; one of them lacked a twin that went as far with the defaults, and now has it. The simulator's judge took a replica's own word for being lost or a replacement, and now believes that only where a fault could have made it true.
