# Replicas by counting

## The problem
After a power loss that left one host down, that host's whole copyset stayed closed until an operator vouched, in 6 trials of 6. Since [the commit with one force](one-force.md), one closed group also keeps every busy host's stores closed.

To open by itself with *f* hosts down, and bear *b* disks that went back in time unnoticed, a group needs 2f + b + 1 replicas. We asked f = 1 and b = 2 of four, which is one short.

A start was also quadratic. Each replica's census asked most of the fleet, so 400 idle daemons on four cores made 1.28 million dials, and had not settled after a minute.

## The rule
A commit takes four of six. A replica that has rebooted hears five, itself included, of which four must have a log. It copies the best, after waiting for the sixth: 150 ms at first, and [now a second](bugs/three-bad-disks-across-reboots.md#with-six-replicas). `replica/quorums.rs` has every such number.

| after a power loss | 4, hear all | 4, hear 3 | **6, hear 5** |
| --- | --- | --- | --- |
| one host down | waits | opens | opens |
| and two bad disks | waits | loses commits | opens |
| two hosts down | waits | waits | waits |

An epoch ends on four replicas too, so five answers include a sound one that knows. Six need no census. Five replicas with quorums of four would count just as well, but bear only one dead host.

Tests play all 200 choices of a dead guardian and two bad disks. The ward opens within 500 ms of simulated time in each. The simulator's *blackout* does the same to whole hosts under load, and demands that all open within 5 s.

**What it gave up.** Three up-to-date replicas used to vouch for a fourth, after a census. Now [a reboot beside two dead hosts waits](bugs/reboot-beside-two-dead-hosts.md).
And if the machines that a last resort has left out boot again, against the operator's word and out of the fleet's reach, no census stops five of them from serving their old epoch.
A newcomer is exempt from the count, or a move beside two dead hosts would stall its own group.

**What is left.** A host whose group has rebooted still [compares its log with every other host's](comparing-logs.md), and waits 2 s if one is down. That grows with the fleet, though not at a first start.

## Forks
Our first guess was that "copy the best log" is the whole rule. It is wrong where a rolled-back ward has written two branches, since the longer need not have the commits.

| step | what happened |
| --- | --- |
| always match the longest log | A rebuilt ward swapped branches for ever, in 1 of 300 seeds with a rollback |
| at a fork, go by three vouchers as before | The ward and two laggards vouched for an empty disk, and a story lost three commits |
| do not count the ward once a fork is seen | That story passed. With an old disk for the empty one it still lost them, since only a lost disk may change branch |
| a rebooted guardian copies only once it has five answers, and takes a branch only if three other guardians agree | Both pass. [Two against two now waits for the operator](bugs/reboot-between-two-branches.md), in 2 of 9,000 seeds with a rollback, of which about a seventh have six replicas |

The last step trades a rare wait for a rarer loss. The model `counting` had predicted both. It also showed that any restart must void every answer, even an up-to-date replica's.

## The census of smaller groups
| option | verdict |
| --- | --- |
| drop it | Former members revive an ended epoch in five tests |
| pace it | 400 daemons settled in 15 s, but each still linked to all 399 others |
| any dozen hosts | Two such sets need not meet |
| a dozen neighbours by id | They may share one machine. Not built |
| a dozen by lot, for each group | A host would link to four panels. Not built |
| **the first members, and others by lot for each copyset** | Chosen. Fleets of twelve or fewer work as before |

Messages for each host, in memory:

| replicas | first start, 24 hosts | 240 hosts | healed partition, 24 hosts | 240 hosts |
| --- | --- | --- | --- | --- |
| four | 222 | 221 | 337 | 239 |
| six | 497 | 500 | 506 | 506 |

Idle daemons on four cores of a very crowded machine, with their disks in memory and a development build. Each cell is one run, and includes starting the processes. After the reboot, one host of the fleets of six stayed down.

| hosts | first start, four | six | after a reboot of all, four | six |
| --- | --- | --- | --- | --- |
| 12 | | 0.3 s | | 2.7 s |
| 48 | 0.8 s | 0.8 s | 2.6 s | 4.6 s |
| 96 | 2.2 s, 27 sockets each | 2.0 s, 14 | 6.2 s, 97 | 8.7 s, 94 |
| 400 | 10 s | 10 s | 385 open after 40 s | 395 |

So a first start is cured, and a start after a reboot [was later](wide-starts.md).

A panel is weaker in one case. A reopening is stored by most of the fleet, and that need not include most of a panel. So a census may miss it if the operator wrongly says that the silent members are off,
a survivor is then restored, and four more hosts of the panel are cut off with them. To demand the panel would refuse about two reopenings in five after the loss of two failure domains in five.

## What six cost, and a cheaper way that we did not take
A proof from memory takes the ward and three guardians, in place of two. We tried proofs among a fixed four, with the other two only in forces. [This patch](replicas-four-witnesses.patch) sends those messages.

Twelve real daemons ran the standard mix at 600 a second, in three alternating runs of 6 s. They shared six cores and one disk on a crowded machine, so trust the counts more than the times.
The last column is `sim-load`, with 24 hosts at 3,600 a second, round trips of 1 ms, a tail of 5 ms and 15 µs for each packet. All had a draft of the change that sends a proof's entry to no more guardians than it needs.

| | segments a transaction | fsyncs | daemons' CPU, ms | p50, ms | p99, ms | simulated p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| four | 45, 44, 44 | 3.3, 3.2, 3.3 | 4.2, 4.4, 4.3 | 6.6, 8.4, 6.1 | 41, 54, 29 | 27.9 |
| **six, any four** | 60, 58, 58 | 4.1, 4.2, 4.2 | 5.0, 4.6, 4.8 | 11.0, 8.2, 7.9 | 87, 34, 34 | 38.7 |
| six, a fixed four | 50, 47, 47 | 4.0, 4.1, 4.1 | 4.7, 4.5, 4.6 | 10.3, 7.4, 8.6 | 99, 49, 54 | 32.8 |

At 1,200 a second, without that draft, four had a p99 of 116, 26 and 32 ms, and six of 665, 36 and 119. **So the aim that p99 should grow by under a fifth is missed** where processors are scarce.

The patch alone is unsafe. A proof by the ward and two guardians shares only the ward with a force by the other three. If that ward is rolled back, owners see stale values and commits are lost, as the commit's model showed.
We had guessed that a fence would mend this. It does not, since the rolled-back ward has forgotten the fence. Every quorum would need three of the fixed four. Then 6 of the 15 pairs of dead hosts stall a group that has a majority, which breaks the promise of a decision.
We kept the promise.

## What could not be deleted
We expected the count to make two thirds of the recovery's code needless. It does for six, but small fleets keep four replicas, and stored fleets of three must open. We switched each part off, and ran the tests of recovery and reopening.

| without | what comes back |
| --- | --- |
| the census | revived epochs, in 5 tests |
| evidence that a disk is behind | three bad disks open a group, or its report is wrong, in 14 tests |
| only the evidence of skipped runs | the same, in 3 |
| replacements, or the identity of machines | an old instance of a host goes unnoticed, in 8 tests and in 1 |
| trails | a group of three splices two branches, in 2 |
| soundings | the last resort overrides a working group, in 5 |

So all stay, and six use neither the census, nor the trails, nor the evidence of being behind.

## The rewrite
`Group` had 40 fields, ten of them flags. It now has 19 and no flag: its role and its condition are types, and each protocol owns its state. The rule is a pure function in `recovery/tally.rs`, apart from the evidence and from the words for operators.
We had expected far fewer lines too, but with nothing to delete there are about as many as before.
