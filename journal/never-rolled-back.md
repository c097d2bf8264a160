# The operator's word on rollbacks, and fleets with few replicas

## The problem
With three replicas or one, [a machine that is reverted with its memory can lose a commit](bugs/set-back-with-an-odd-number-of-replicas.md), and no rule can prevent that without
breaking the second promise. `init --replicas 3` made such a fleet and printed a warning. A warning is no guarantee. Two, five and seven replicas added rows to every table, and bore no more faults than one fewer.

## The options
| option | for | against |
| --- | --- | --- |
| Six replicas only | About 900 lines of rules for small groups would go, and eight stalls | Six machines, and a third more packets than four. `rescue` would have to learn to add hosts |
| Four or six, and nothing smaller | No setting | No single host, and no site of three machines. Their stored data would open only through `rescue` |
| **Four or six. Fewer need the operator's word, or with three a VM generation** | Every fleet that runs is safe under assumptions that somebody has stated | One more flag, and one upgrade step |

The word is `machines_are_never_rolled_back`: no machine is reverted with its memory or cloned while it runs, and a replaced machine is really off. That is the fault model of FoundationDB, CockroachDB
and etcd. It also [spares most proofs](commit-without-proofs.md).

## Where the word lives
It belongs to the fleet, since one host's commits rest on other hosts' machines. A key under `[settings]` would let hosts disagree, and release 0.3.0 refuses a config with an unknown key, so nobody could go back.
So `init` writes it into `cluster.toml`, and a decree changes it. The core reads it from its `Placement`, which it gets anew with each change of the map.

An existing small fleet must get the word while it still runs 0.3.0, which refuses a whole map if it has a decree of an unknown kind. So the decree's frame has a blank bid first and the new kind second.
Protocol buffers keep the last member of a `oneof` that they know. So 0.3.0 sees a bid that changes nothing, stores the signed bytes and passes them on, and this release sees the setting.

The highest clock counts. The command needs a majority, so its clock is above that of every finished change.

## A daemon that lacks the word waits
The first plan was to exit. But a host that has exited hears no decree. An operator who restarted first and read the message afterwards would have had to put the old binary back, and a stopped fleet had no way in at all.
So the daemon listens, as it does for an upgrade with one stop, and leaves its log alone. It answers only `fleet set`, since any other command would take a host that tells of no replicas for one that has none. It also asks its peers
for decrees, in case it was down when the word was given.

`restore` and `rescue` never refuse for want of the word, since nothing should stand between an operator and the data. They say that the hosts will wait, and take `--set`.

## The upgrade from 0.3.0
This release speaks protocols 11 and 12. That ended two faults of 0.2.0's daemons, and deleted the branches that spared them. A fleet that was never finalized to 11 waits for all its hosts, as older ones do, and then gets labels of format 11, which keep 0.2.0 out.

The rule for a new release said to raise the log's format to the previous release's protocol. Followed to the letter, that would have kept every host from going back: 0.3.0 knows protocol 11, but reads no label above 10. So labels go on naming 10 while a
host may go back, and this release reads labels up to 12, so that the next can follow the rule as it stands.

## What it costs
Scripts that `init` fewer than four replicas need one more flag. Tests that need two, five or seven use the hidden `amalgam init-old-size`.

## Tests
`small_fleets.rs` and `settings.rs` in the daemon's tests. `scripts/test-upgrades` rolls a busy fleet of three replicas from 0.3.0, back, and forward again.

A wrong guess in the last of those: that the `amalgam fleet` of 0.3.0 could still talk to an upgraded host. It marks its orders with protocol 10, as 0.2.0 does, so a new daemon refuses them and names the release to use.

## Outside reproducers that needed the upgrade step
| case | its copy differs in |
| --- | --- |
| a second daemon steals the socket; a lost standby locks out a single replica | `init --replicas 1` also gets `--set machines_are_never_rolled_back=true` |
| restored stores wait for a removed host (three and two replicas) | 0.3.0 makes the cluster, `fleet set` gives the word, and the hosts restart with this release |
| five replicas lose their majority unalerted | 0.3.0 makes the cluster |
