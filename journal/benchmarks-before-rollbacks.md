# Benchmarks from before rollbacks were survived

These figures were taken at `7223469` or earlier, whose commit was faster and did not survive a rollback. [The manual](../docs/benchmarks.md) has those of 0.2.0.

## Earlier builds
On one machine, at 3,000 a second, Amalgam has a fifth of the p99 of a PostgreSQL that is as durable, for two fifths of its CPU. A PostgreSQL with one copy
is still quicker at that rate, but carries less. Two [targets](#targets) are missed there: that comparison, and the rate of one key.
On [16 VMs](#many-machines) p99 is 23 to 36 ms where the last design jammed, which is under twice that of the bare packets and forces. 400 hosts carry 60,000 a second for
five minutes, but miss that target with a p99 of 197 ms. 1,000 hosts at that rate have so far collapsed.

## Machine and method
32-core virtual machines (AMD EPYC, one ext4 disk) that ran nothing else. All hosts share the cores and the disk. Settings are
the defaults: TLS, four replicas, real fsync, the detector on. Traffic is the [standard mix](../dev/traces.md), and latency runs from
when a transaction was due until its owner heard "committed", retries included. Most runs last 3 to 10 s, so they say little
about rare stalls. Times are in ms. The hypervisor withheld at most 2% of the CPU. The checker passed every history.

**Now** is the release build of `afe1542`, less one small fix to the detector in the first three tables. `ad7c76d` is from before
[the coordinator log](coordinator-log.md). They ran in turn with seeds 901 to 903, and every run is listed, in order.
[`scripts/measure`](../scripts/measure) holds the commands, whose names are in brackets below:

```sh
cargo build --release && scripts/measure 901 8 40 peer    # a seed, and what to measure
AMALGAM=../older/target/release/amalgam scripts/measure 901 8 40
```

[The journal](earlier-benchmarks.md) has the baseline, the machine's floor, and what was not measured again: convoys, idle daemons, and a host with 1 GB.
All of these runs came before [the mirror](../crates/log/README.md#the-order-of-writes). Each force that is counted here as one fsync is now two durable writes, side by side.

## One machine
| | `ad7c76d` | now |
| --- | --- | --- |
| **40 hosts of 30, 6,000 a second** (`40`): p50 | 6.4, 7.1, 8.9 | 3.3, 3.3, 3.6 |
| p99 | 14.4, 19.8, 27.1 | **7.2, 6.8, 7.7** |
| commits per core-second | 373, 355, 362 | 505, 499, 468 |
| socket writes a transaction; TCP segments | 28.0 | 12.7; 16.0 |
| fsyncs a second, each host | 516, 482, 417 | 373, 374, 364 |
| **8 hosts, 3,000 a second** (`8`): p50 | 3.3, 3.5, 3.5 | 2.3, 2.3, 2.5 |
| p99 | 5.9, 6.1, 6.2 | 4.4, 4.5, 4.8 |
| commits per core-second | 572, 538, 537 | 694, 688, 646 |
| **fsyncs of 5 ms**, 16 hosts, 2,400 a second (`slow`): p50 | 15.1, 15.5, 15.1 | 8.3, 8.3, 8.3 |
| p99 | 25.4, 26.5, 25.6 | **14.5, 14.5, 15.0** |
| **One key**, offered 1,500 (`hot:1500`): commits a second | 737, 644, 699 | 950, 861, 954 |
| **Deep trees**, each one chain (`deep`): p50 | 4.7, 4.7, 5.6 | 3.7, 3.8, 4.1 |
| p99 | 9.1, 9.1, 11.6 | 7.7, 7.9, 8.4 |
| **Updates of 1 KB**, 3,000 a second (`large`): p50; p99 | 3.8, 3.7, 4.0; 12, 11, 11 | 3.0, 3.1, 2.8; 12, 12, 9 |
| of 16 KB, 1,000 a second | 6.4, 6.0, 7.9; 22, 38, 41 | 7.6, 7.7, 6.8; 32, 40, 32 |
| of 256 KB, 50 a second | 14, 15, 20; 51, 46, 80 | 15, 18, 16; 41, 49, 46 |

The slow disk is the lab's, which lets fsyncs overlap: [the best case](force-path.md#slow-disks). Redo above 4 KiB does not ride the vote, so large writes gain nothing.

The later work against tails and storms changes little on one machine. Alternating runs, without link-time optimisation:

| | `4ef72c3` | `994a6be` |
| --- | --- | --- |
| 40 hosts: p99 | 7.5, 26¹, 7.8 | 110¹, 8.5, 8.3 |
| commits per core-second | 416, 392, 419 | 381, 410, 400 |
| 8 hosts: p99 | 5.2, 6.5, 5.3 | 8.7, 5.3, 5.3 |
| one key, in its third second | 713, 883, 802 | 708, 906, 834 |

¹ The hypervisor withheld 9 and 18%.

### Losing a birth host
`amalgam takeover --victims 1`: 40 hosts, 6,000 a second, and the host with the hottest key is lost.

| | its locks are free | those under way have an answer | any try has | bystanders' p99, worst second |
| --- | --- | --- | --- | --- |
| kill: `ad7c76d` | 11, 12, 15 | 15, 15, 22 | 678, 609, 592 | 15, 13, 26 |
| now | **10, 10, 14** | 15, 11, 18 | 1,010, 1,010, 1,020 | 9, 11, 16 |
| silent cut: `ad7c76d` | 282, 236, 148 | 285, 320, 152 | 908, 696, 518 | 36, 31, 31 |
| now | **178, 186, 190** | 183, 752, 193 | 1,320, 1,260, 1,540 | 11, 16, 12 |

Those who need the lost host now hear later. A silent host counts as down [only after a second](slow-is-not-dead.md), and a retry waits up to a second for its return.

### Against PostgreSQL
PostgreSQL 15, an instance for each of 8 hosts, with two-phase commit driven by the client, no TLS, and [tuned in its favour](peer.md). It keeps one copy, or is
[as durable as we are](peer.md#as-durable-as-we-are). It cannot break a deadlock across hosts, so all sides take locks one at a time and in one order (`peer`).

| 3,000 a second | `ad7c76d` | now | one copy | as durable |
| --- | --- | --- | --- | --- |
| p50 | 4.1, 4.2, 4.9 | 3.4, 3.4, 3.6 | 2.2, 2.1, 2.9 | 9.3, 7.4, 9.7 |
| p99 | 7.3, 8.1, 9.1 | 6.3, 7.1, 6.9 | 4.7, 4.8, 6.6 | 36, 25, 41 |
| commits per core-second | 568, 546, 504 | 642, 629, 627 | 704, 725, 563 | 252, 242, 236 |

### The highest rate
8 hosts, runs of 3 s. These are fixed rates and no search, so a figure under 50 ms is only a lower bound on the highest rate.

| | a second | p99 |
| --- | --- | --- |
| PostgreSQL, as durable (`top-durable`) | 4,000 | 70, 41, 62 |
| PostgreSQL, one copy (`top-peer`) | 11,000 | 26, 21, 19 |
| `ad7c76d`, locks in order (`top-ours`) | 20,000 | 38, 30, 40 |
| now, locks in order | 20,000 | 30, 25, 25 |
| | 25,000 | 35, 35, 31 |
| `ad7c76d`, the standard mix (`top`) | 40,000 | 35, 27, 52 |
| now, the standard mix | 30,000 | 19, 19, 19 |
| | 40,000 | 39, 25, 49 |

At 40,000 both builds make about 2,300 commits per core-second: batches are large by then, so fewer messages save nothing.

**Too much load.** These are later builds without link-time optimisation, on 4 or 8 cores of a busy machine. Each rush lasts 4 s, and half the limit follows it.
[The journal](blockers.md#after-a-rush-with-real-processes) has the build before, and the worse runs: while other work disturbed the machine, some missed these targets.

| | commits a second | p99, 2 s after | other keys' p99 |
| --- | --- | --- | --- |
| twice the 7,000 that 4 cores carry (`rush-on-4:7000`) | 7,078, 7,211, 7,137 | 22, 24, 19 | |
| one key that serves 1,400 to 1,500, offered 3,900 (`hot-rush:1300,16`) | 1,378, 1,287, 1,424 | 4, 4, 4 | 9, 5, 3 |
| with no retries, when it served 1,138, 851, 1,152 | 1,046, 834, 1,135 | 4, 8, 7 | 11, 9, 6 |
| a key in Python, at three times its limit; the slowest, not p99 | 125 to 156 | 23 | 24 |
| a row of PostgreSQL, likewise, [with a name](../docs/postgres.md#a-row-that-many-want) | 107 to 131 | 26 | 30 |
| and without | 98 to 129 | 9,600 | 9,700 |

In the first two nobody was lost, but the rush's own transactions waited for up to 13 s at p99. Owners with three retries or none lose some of the excess.

### A quiet fleet
1,000 hosts of 2, at 1,000 a second for a minute from a cold start (`1000`). **Everything committed in all three runs**, with a p50 of 6.6, 6.4 and 6.6 ms and a
p99 of 15, 13 and 17. A transaction takes 44 socket writes there, since hosts seldom meet twice. `ad7c76d` was not run beside it.

## Targets
| | required | goal | measured | |
| --- | --- | --- | --- | --- |
| socket writes; TCP segments | 16; 20 | 12; 15 | 12.7; 16.0 | met, not the goal |
| fsyncs a second on a disk | 600 | 400 | 374 | goal met |
| fsyncs of 5 ms: p99 | 18 ms | 14 ms | 15 ms | met, not the goal |
| 40 hosts of 30: p99 | 10 ms | 5 ms | 7.7 ms | met, not the goal |
| one key, commits a second | 1,200 | 2,500 | 861 to 954 | **missed** |
| against one copy: p99 and CPU | level | half | 1.4 and 1.1 times, by the medians | **missed** |
| against the durable peer: p99 and CPU; highest rate | half; 5 times | a fifth; 10 times | 0.19 and 0.38; over 6 times | met; the goal for p99 |
| a lost birth host's locks are free: killed; silent | 20; 240 ms | 20; 120 ms | 14; 190 ms | met; the goal after a kill |
| 1,000 hosts commit | 99.9% | | all, three times | met |
| `failure`s at twice the load | 1 in 10,000 | none | none in 353,469 tries | goal met |
| twice the load: goodput; normal again | 80%; 2 s | | 101%; within 1 s | met |
| one key at three times its limit: goodput; other keys' p99; normal again | 80%; 50 ms; 2 s | | 91%; 11 ms; 1 s | met, but in PostgreSQL only with a name |
| with three retries, those that touch no failed host commit (`few-retries`) | 99.99% | | all 61,688; at worst 1 lost of 10,383 | met on one machine |

| miss | what limits it | what we would try next |
| --- | --- | --- |
| one key | Its lock is held for [eight hops and a force](pace.md#with-one-force-for-a-commit), about 1.1 ms | Updates that commute. To let go before the force [would trade a promise](hot-locks.md#letting-go-at-the-request-to-commit) |
| against one copy | Each call goes by way of two daemons, in order they come one after another, and the force is on three disks | Fewer hops for a call; [`begin` without an answer](time-line.md#the-choice) |

## Many machines
VMs of 8 cores, each with four hosts of 30 services at 600 a second, and [the bare pattern](../dev/traces.md#a-whole-series) before and after. Builds are release builds. *Withheld* is
the share of their time that the hypervisor kept, on average and from the worst machine. It changes from one set of VMs to the next, and moves p99 more than most changes to the code do.

```sh
scripts/series INDEX MACHINES /var/tmp/series --rounds 3 --seed 21 --seconds 12 --warm-up 4 --bare-seconds 4 \
    'new: ./amalgam' 'pin: ./amalgam --pin 1'
```

### 16 VMs, 64 hosts, 9,600 a second
`b806c9e`, from before the [changes against storms](storms.md). 3 to 7% was withheld, and up to 42%. The checker passed every history, and no try ended as `failure`.
`ad7c76d` had a p99 of 9 to 12 s on [earlier VMs](earlier-benchmarks.md#sixteen-vms-with-the-coordinator-log).

| | bare | now | each host on a core of its own |
| --- | --- | --- | --- |
| p50 | 3.8 to 5.0 | 5.9, 6.4, 6.5 | 6.6, 6.6, 5.6 |
| p99 | 14 to 35 | **23, 27, 36** | 39, 35, 22 |
| p99 over bare | | **1.3, 1.7, 1.2** | 2.6, 1.3, 1.2 |
| p99.9 | 21 to 60 | 75, 92, 96 | 87, 102, 51 |
| committed | all | all | all |
| commits per core-second | 444 to 484 | 282, 281, 274 | 302, 298, 304 |
| socket writes; TCP segments | | 13.1; 16.9 | 13.2; 17.0 |

**Traffic of other shapes misses the target.** A second figure is from other VMs, with `aa0f5c0` and no link-time optimisation.

| | p99 | over bare | withheld | |
| --- | --- | --- | --- | --- |
| `--serial` | 46; 65 | 2.5; 2.6 | 5% | |
| `--hottest-rate 100` | 2,663; 155 | 145; 10 | 6%; 4% | the hottest keys of a slow machine are past their limit |
| `--bursts 3:200ms/2s` | 250; 413 | 13; 30 | 4%; 5% | so are all the hottest, during a burst |
| `--hot-keys-move 2` | 179 | 7.3 | 10% | |
| `--retries 3` | 53 | 2.8 | 8% | all commit |
| `--retries 0` | 190 | 10 | 11% | 99.4% commit |
| `--waits 20000 --cycles 50` | 67 | 2.2 | 10% | no waiter is lost, and cycles are broken in 27 ms, or 79 at p99 |

Where we looked, the slowest 1% had been turned away from one of the hottest keys, and spent most of their time waiting to retry. An exclusive lock is held for 6 to 8 ms on
these machines, and [we found no safe way](hot-locks.md) to shorten that by much. Such keys need updates that commute.

### 100 VMs, 400 hosts, 60,000 a second
Every run that we made, on three sets of VMs. The checker passed all that ended, but for one.

| build | run | withheld | bare p99 | p50, p99 | |
| --- | --- | --- | --- | --- | --- |
| `b806c9e` | 15 s, warmed up | 3%, 33% | 12, 14 | 7.6, **31** | all commit; 2.35 times bare; 13.3 writes, 17.5 segments, 220 commits per core-second |
| | 12 s, `--pin 1` | 3%, 26% | 25, 16 | 7.7, 28 | all commit; 1.36 times bare |
| | a cut, and a loss of power | 5%, 31% | | 15, 18,012 | **jams** when the cut ends |
| | 20,000 waits | 8%, 32% | 16, 21 | | **jams**, and did not end |
| | all lose power, and one stays down | 6%, 27% | | 26, 16,749 | the others serve 2.1 s after their start |
| | 1,000 hosts, ten on a machine | 3%, 18% | | | **nothing commits** after the first second |
| `d517053` | a cut, and a loss of power | 5%, 41% | | 12, 13,182 | **jams** before either, around one slow machine. **Two decisions there took 5.1 and 5.2 s** |
| | 20,000 waits | 13%, 51% | | | **jams**, and did not end |
| | all lose power, and four stay down | 11%, 48% | | 57, 20,307 | the others serve after 2.1 s at p99, and all after 2.7 s |
| | 1,000 hosts | 10%, 44% | 27, 20 | | **nothing commits** after the first second |
| | five minutes | 10%, 39% | 30, 60 | | **jams** after 85 s, and did not end |
| `994a6be` | **five minutes from a cold start** | 5%, 20% | 48, 30 | 8.2, **197** | 5.0 times bare; 642 of 18 million are lost; 4 tries in 10,000 end as `failure` |
| | a cut of 4 s, and a loss of power of 4 s | 6%, 28% | | 8.6, 1,938 | no jam; 15 of 1.9 million are lost |

`994a6be` is the first with [all the changes against storms](storms.md). In its five minutes, p99 was up to 18 s during the first 20 s, and 4 s once more near the end. Of all
periods of 2 s, half had a p99 under 49 ms, and nine in ten under 161. During and after the two faults, bystanders' worst second was 67 ms, against 35 to 101 before. Everybody's p99 was
back under 100 ms within 2 s of each return, and the hosts that had lost power served 0.5 s after their start.

| target | required | measured | |
| --- | --- | --- | --- |
| 16 VMs, three rounds | twice bare | 1.2 to 1.7 times | met, before the last changes |
| 100 VMs, five minutes | twice bare, and all commit | 5.0 times; 99.996% | **missed** |
| a machine is cut off, or loses power | twice the healthy p99; normal in 2 s | as in health | met, in one run |
| a host serves again: after a kill; after all lose power | 2 s; 10 s | 0.5 s; 2.7 s | met |
| 20,000 waits | no waiter lost; cycles in 250 ms | on 16 VMs: none; 79 ms | on 100 it **jammed**, and the last build has not tried |
| 1,000 hosts at the same load | p99 grows 1.5 times | | **collapsed**, and the last build has not tried |
| `failure`s with no fault | 1 in 10,000 | none on 16 VMs; 4 on 100 | **missed** |

What we would look at next:
- **The cold start.** Every pair of hosts meets for the first time in those seconds, and each meeting forces a record of trust. We have not shown that this is the cause. That run was the first on new VMs,
  and the next one, which was as cold, had a p99 of 185 ms at worst before its first fault.
- **A wide fleet's packets.** With 25 hosts on a machine, and the same load, a transaction took 70 to 125 TCP segments, loopback included, where it takes 17 with four. We have not counted what they are.
