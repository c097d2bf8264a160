# The audit: checking from outside

## The problem
`amalgam check` and the standard mix were written beside the system, and share its authors' picture of what is hard. The
mix has no upgrades, no think time and no owner that gives up, and its cycles are accidents.

## The choices
These were reasoned, not measured.

- **Only `amalgam replay`, and another language.** Reusing the lab's types would have been shorter, but then a field that
  is written wrongly is read wrongly too. An outsider's checker will have nothing but the lines.
- **Expectations travel in the trace**, in fields that the driver ignores (`must_commit`, `ring`, `probes`). So a trace and
  its history are all that a failure needs to keep.
- **Aimed scenarios beside random storms.** A takeover is timed by probes that want the very locks that the lost host's
  transactions hold, since its own owners may be unable to hear anything.
- **Promises fail a run; aimed-for times are only printed**, because they follow the machine. False alarms do fail it.

## What we learnt
Doctored histories show that a rule can fire, but not that a scenario reaches the bug. So we planted ten real ones:

| bug | caught in |
| --- | --- |
| `ack-before-force`, `ack-before-fsync` | `fleet_power_loss`, `hail` |
| `vote-before-force` | `hail` |
| `presume-abort` | `no_majority`, `hail` |
| `no-takeover` | `dead_for_good`, `no_majority` |
| `no-sweep` | `knots` |
| `no-gate` | not in `old_disk_in_a_blackout` or `bad_disks`; then in `old_disk_outvotes` |
| `locks-not-retaken` | not in `hail` or `forgotten_locks`; then in `restarts_in_doubt` |
| `no-confirmation` | not in `cycles` or `knots` |
| `read-locks-logged` | not in `hail` or `forgotten_locks` |

Our wrong guess was that an old disk among four replicas tests the gate. Any three of four include one that remembers the
commit, so that scenario passes without a gate. With three replicas it does not.

Two rules proved too much at first. One took every listed nested op for a wait. The other timed an `unknown` commit to when
its owner gave up, and so found it faster than the disk. [The guarantees](../docs/guarantees.md) have the runs.
