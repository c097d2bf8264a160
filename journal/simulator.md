# The simulator

The promises fail, if they do, in windows of a millisecond and under several faults at once. Real processes reach a few
such windows a minute and cannot go back to one. `amalgam sim` runs the same `Host` and the same store from a seed, at about
45 ms of one core for a run of some 110 transactions and 20 faults (on a busy machine).

## What is simulated
| option (reasoned) | |
| --- | --- |
| the daemon and the async SDK on a simulated runtime | covers the drivers too, but TLS and framing cost most of the time, and a crash can only fall at an `await` |
| a model of the protocol | exhaustive, and we have some ([gate-model.md](gate-model.md)), but it is not the code |
| **the state machines, driven directly** | a crash can fall between any two outputs of a turn. The daemon's loop, the links and the SDK's futures are left to the tests with real processes |

## How it judges
| option (reasoned) | |
| --- | --- |
| write a history for the checker | one checker for both, but it sees only what owners see: not who had promised, nor who waited for whom |
| read the fate of each transaction from the ledgers | trusts what is being tested, and fails once a ledger forgets |
| **compare what everybody heard** | an owner, a server that had promised, a reader of a write and an asker of `outcome` all say how a transaction ended, and the first disagreement stops the run, close to its cause |

A stored value names the access that wrote it, so the order of versions is known and serializability is a search for one cycle.
For the waits, a second model of the lock queues was written first and thrown away: with upgrades and repeated requests it was a
copy of the lock table. The judge now records the table's own waits after every step, so it would not see a wait that the table
denies. The table's unit tests cover that.

A run begins with a *storm* of random faults. But the bounds of 5 s and 3 s mean nothing while faults come and go, and a test that heals
everything before it looks would pass without any takeover. So a run has a *siege*: the storm is mended, and up to three faults strike,
mostly at a step of a commit, and stay for six seconds. Deadlines are 9 s, so that a timeout cannot stand in for a promise.

## Tuning by the counters
The first 8,000 seeds found nothing in the hosts, and the counters said why.

| seeds that reached it, of 8,000 | segments of 8 to 64 KiB | 2 to 8 KiB, larger values, three times the faults |
| --- | --- | --- |
| a cleaning | 9 | 2,342 |
| a full disk | 28 | 615 |
| a pull overtaken by its holder | 34 | 317 |
| a disk spoilt again while it was rebuilt | 172 | 718 |

That is why a campaign fails if it misses a listed path. One path (a pulled log that replaces entries which the leader had
matched) was reached once in 100,000 ordinary seeds, and 11 times in 12,000 with far longer and thicker storms. A few seeds in a
hundred now have such a storm, but the bug on that path was found by reading, and only a scripted test holds it.

## What it found
Three bugs, none of which gave a wrong answer; they are in [bugs.md](bugs/README.md). We had expected dozens, and lost commits among
them. The log, the replicas and the store each had a fuzzer or a crash test of their own by then. One of the three showed only on
1,000 hosts, and not for the size: only there does a host stay idle from a fault until the audit.

The last campaign was seeds 0 to 99,999 at `d2bd336`: 11.7 million transactions and 2.1 million faults in 12 minutes on 7 cores.
It raised one alarm, the one about two clocks below. That seed passes with the corrected judge; the others were not run again.

More often the alarm was the simulator's fault. Each time a judge or a fault was changed, this was the proof:

| the alarm | why it was false |
| --- | --- |
| a host stopped as "replaced" with no rival | its disk and its clock had both gone back. What it heard is exactly what a newer copy at the gate would cause ([gate.md](gate.md)). Allowed under those two conditions only |
| a group of three did not decide in 5 s | one replica had restarted and another was half rebuilt and cut off. The gate of three needs both others |
| a server did not hear an end in 5 s | it was itself paused |
| `outcome` said "forgotten" too soon | an old copy had issued the id, in a term that had closed long before |
| the same, again | two copies with different clocks took turns at being the host, which to the host is a clock that jumps |
| a disk at rest held too much | the bound had left out the saved ledgers |
| a read on a replaced copy committed | two old copies were a majority of a group of three. The fault model counts a running old copy as the group's one bad disk, and now so do the faults |

## Runs that do not end
Campaigns were stopped by a timeout from outside, which named no seed, and could not tell a slow run from an endless one. A run now fails the judge `Ends`
after 50 million *steps*, or with 2 million pending. A step is one event on the agenda, so the verdict is the same on every machine and can be replayed.
Of 20,000 seeds from 90,000,000 the median took 28,000 steps and the longest 3.5 million; 1,000 hosts take up to 2.5 million.

Steps differ in price. Seed 70295185 took 160 s, mostly in 1,519 restarts that each searched their spare segments for headers. Seed 90101600 is of the same kind, and passes too. Skipping blocks of zeros
left that search at the top of the profile, so we did not keep it. A loop within one step is still not caught.

## The cost of a commit
`amalgam sim --cost` runs one transaction on idle hosts, once where only the network takes time and once where only the disk does,
and divides. With four replicas, the owner calling every host at once:

| hosts | round trips, first version | with offers and early forces | forces | packets | fsyncs |
| --- | --- | --- | --- | --- | --- |
| 2 | 3 | 2 | 2 | 41 | 12 |
| 3 | 3 | 2 | 2 | 70 | 20 |
| 4 | 3 | 2 | 2 | 99 | 28 |
| 5 | 3 | 2 | 2 | 128 | 36 |

Packets and fsyncs are from before [the work on quiet hosts](quiet-hosts.md), and are the worst case: nothing shares them, no guardian rests
yet, and they include the lazy end records and the polls that let a group fall silent.

With the coordinator log, on three hosts with four replicas each. The first two columns are the same on two to five hosts, and a test holds them there.

| case | round trips | forces | packets | fsyncs |
| --- | --- | --- | --- | --- |
| the owner calls every host | 1 | 1 | 76 | 16 |
| each host calls the next | 1 | 1 | 76 | 16 |
| first contact, so trust must be forced | 2 | 2 | 92 | 24 |
| 16 KB of redo on each host | 2 | 2 | 88 | 20 |
| plain two-phase commit | 3 | 2 | 88 | 20 |

Plain two-phase commit has lost its early force, and so costs a round trip more than before. First contact came out at three forces and 116 packets
at first: a branch that waited for its trust asked for a new force, which had its own redo to write too. It now waits for the force that is under way.
Packets now also count the 15 s in which the birth host asks whether it may drop the redo.

## Not simulated
Damaged messages, which TLS turns into lost links; waits of a server's own kind,
which `amalgam sim-deadlock` has; and the processor, so that a host here is never overloaded by its own work. `amalgam sim-load`, which
[came later](clogs.md#the-model), does charge for processor time.
