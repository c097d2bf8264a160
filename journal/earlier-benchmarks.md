# Earlier benchmarks

> **History.** These are the figures from before [the coordinator log](coordinator-log.md), and "now" means that time. [The benchmarks](../docs/benchmarks.md) have the present ones.

On one machine, Amalgam with four copies of every log carries about twice the rate of PostgreSQL with one. At a rate that
both carry well, PostgreSQL is quicker and cheaper. Our three main [targets](#targets) for speed are missed.
Twice the load does not bring it down, but [one overrun key](#too-much-load) did not recover in the last run.

## Machine and method
32-core virtual machines (AMD EPYC, one ext4 disk) that ran nothing else. All hosts share the cores and the disk. Settings are
the defaults: TLS, four replicas, real fsync, the detector on. Traffic is the [standard mix](../dev/traces.md), and latency runs from
when a transaction was due until its owner heard "committed", retries included. Most runs last 3 to 10 s, so they say little
about rare stalls. Times are in ms. **A percentage in brackets is the CPU that the hypervisor withheld**, where it was over 1%.
The checker passed every run that ended. "Packets" are socket writes; the kernel sends about a fifth more TCP segments, and `bench` now reports both.

**Baseline** is `15b23f77d990`, the first commit that did the whole job. **Now** is the release build of `f61d0d2` in the table of
alternating runs, and elsewhere of `b3f7851`, one small fix later, on a second machine with seeds 911 to 916. Every run of those two is listed, in order.
Older figures name their commit. [`scripts/measure`](../scripts/measure) holds the commands, and works in an older checkout too:

```sh
cargo build --release && scripts/measure 901 8 40 peer    # a seed, and what to measure
```

| the floor, from a small C loop, beside `3fba80c` | p50, µs | p99, µs | CPU, µs | a second |
| --- | --- | --- | --- | --- |
| overwrite a block and `fdatasync`, one file | 134, 164, 162 | 206, 280, 286 | 65, 82, 75 | 6,000 to 7,300 |
| the same, 40 files at once | 1,003, 1,119, 1,110 | 1,998, 2,169, 2,143 | 66, 79, 78 | 33,000 to 37,000 |
| round trip on a Unix socket | 58, 68, 58 | 104, 117, 104 | 34, 36, 28 | |
| round trip on loopback TCP | 87, 88, 97 | 131, 142, 148 | 49, 57, 57 | |

## Baseline, now and the peer
Alternating runs, with seeds 901 to 903. The peer is PostgreSQL 15, an instance for each host, with two-phase commit driven by
the client and [tuned in its favour](peer.md). It keeps **one** copy and uses no TLS. It cannot break a deadlock across
hosts, so against it both sides take locks one at a time and in one order (`amalgam compare`; `bench --ordered` for the baseline).
With `--peer-durable` it is [as durable as we are](peer.md#as-durable-as-we-are), and `--max-rate-for-p99 50` finds each side's highest rate. The table does not have that peer yet.

| | baseline | now | the peer |
| --- | --- | --- | --- |
| **40 hosts of 30, 6,000 a second** (`40`): p50 | 3 collapses | 7.9 (5%), 8.4 (6%), 6.5 | |
| p99 | | 22, 30, 13 | |
| commits per core-second | | 365, 357, 372 | |
| packets a transaction | | 28, 28, 28 | |
| fsyncs a second, each host | | 465, 446, 513 | |
| **8 hosts, 3,000 a second** (`8`): p50 | 4.4, 4.2, 4.3 | 3.4, 3.3, 3.2 | |
| p99 | 13.6, 8.6, 11.7 | 5.9, 5.7, 5.5 | |
| commits per core-second | 349, 363, 357 | 553, 571, 582 | |
| packets a transaction | 29, 29, 29 | 24, 24, 24 | |
| **The same, locks in order** (`peer`, `ordered:3000`): p50 | 5.2, 5.0, 4.9 | 4.6, 4.7, 4.5 | 2.3, 2.6, 2.5 |
| p99 | 17.0, 10.7, 11.4 | 8.7, 8.6, 8.3 | 5.1, 5.9, 5.6 |
| commits per core-second | 377, 375, 381 | 532, 515, 535 | 675, 615, 630 |

A *collapse* had not drained its backlog after 30 s, with at most 2% withheld. Forty hosts need half the machine, and feel withheld CPU
most: `1e3606b` had a p99 of 12.1, 11.6 and **172** (17%), and `3fba80c` 13, 14, 24 (7%) and **274** (8%).

### The highest rate
8 hosts, runs of 3 s, each series stopped at its first p99 above 50 ms. Our batches grow with the load, so a commit gets
cheaper: 1,330 a core-second at 20,000 in order, while the peer stays near 570.

| p99 at | 9,000 | 11,000 | 14,000 | 20,000 | 30,000 | 40,000 |
| --- | --- | --- | --- | --- | --- | --- |
| now, the standard mix (`top`) | | | | 18 | 319 (8%), **28** (2%) | 51 (4%) |
| now, locks in order (`top-ours`) | | | | 1,728 (12%), **33** | 103 (2%) | |
| the peer, beside them (`top-peer`); a second run was cut short | | 1,133 (9%) | | | | |
| the peer, beside `fa320d6`, at most 3% withheld | 20, 17, 29 | **44, 17**, 230 | 564, 414 | | | |
| baseline, locks in order (`ordered`), beside `fa320d6` | | 357, **33, 29** | | 58, 103 | | |

The plot is of the earlier series: `fa320d6` in order, and `3fba80c` on the standard mix, which had 17 ms at 30,000 and 39 at 40,000.
We cannot say how much of the difference is the machine.

![p99 against load](../docs/plots/rate.svg)

## Single runs
### Losing a birth host
`takeover`: 40 hosts, 6,000 a second, one host lost for 2 s. First host 0, which has the hottest key, and then host 1, which is busy.

| | its locks are free | those under way have an answer | any try has | bystanders' p99, worst second | healthy p99 | commits again after its return |
| --- | --- | --- | --- | --- | --- | --- |
| kill (12%) | 21, 8 | 34, 19 | 741, 882 | 40, 36 | 33, 28 | 125, 131 |
| pause (11%) | 220, 242 | 282, 305 | 837, 837 | 37, **79** | 32, 65 | 42, 35 |
| silent cut (9%) | 211, 212 | 312, 324 | 645, **2,050** | **82, 111** | 73, 92 | 148, 81 |
| one-way cut (5%) | 216, 237 | 224, 306 | 563, 601 | 42, 35 | 30, 26 | 133, 216 |

"Any try" is mostly a retry that is held back, holding nothing, or the recorder's own wait for a paused host. Just after `5b80e6a`, a cluster that was
short of CPU and had jammed before the fault took 1.5 and 7.4 s to free the locks. [The journal](failover.md) has the p99 of those who need the lost host.

### Too much load
**One key** takes **about 670 commits a second**, from owners on seven other hosts who do not retry. Offered 600, 800 and 1,000
for 3 s (`hot:600,...`), it served 600, 670 and 671, with a p99 of 41, 518 and 1,270 ms in the worst second. **The whole mix** is offered twice the rate at which its p99
passes 50 ms, with 100 updates a second on the hottest key and up to 16 retries. The driver shares the cores, and fell behind in the first run.

| 8 hosts | commits in each second of the rush | afterwards, at half the peak |
| --- | --- | --- |
| one key, offered 2,250 (`hot-rush:750`) | 637, 616, 590, 632, 644, 633 | **not back**; other keys' p99 was never above 17 |
| the mix, offered 80,000 (`rush:40000`) (6%) | 33,798, 33,825, 35,623, 34,979 | p99 by the second: 5,520, 175, 44, 35; 41 before the rush |
| again | 44,363, 45,942, 45,017, 43,594 | 686, 25, 26, 25; 14 before |

The one key went on committing 700 a second, but only old work, up to 7 s late. **Nothing for it that was due after the rush's third second is recorded as committed.**
At `3fba80c` its p99 was 5 ms at once after the rush. We have one run, which the newer [rule for one key](clogs.md) explains only in part.
In the mix, what was due in the rush had a p99 of 14 to 29 s. [The journal](twice-the-load.md#the-result) has `7659fea` at 100,000, and on 4 cores.

### Wide clusters, and slow disks
The wide ones run 1,000 a second for a minute, from a cold start, on the one disk.

| | commit | p50 | p99 | packets a transaction |
| --- | --- | --- | --- | --- |
| 1,000 hosts of 2 (`1000`) (22%) | **unfinished after 130 s** | | | |
| again | all | 7.3 | 17 | 48 |
| 400 hosts of 30 (`400`) | all | 5.7 | 13 | 36 |
| 16 hosts, 2,400 a second, fsyncs of 5 ms (`slow`) | all | 16 | 27 | 26 |

The slow disk is the lab's, which lets fsyncs overlap: [the best case](force-path.md#slow-disks). The baseline's p99 on it was 42 to 46.
An **idle** daemon with 30 services and links to 399 peers (`idle`) holds 18 MB, 10 of them the shared program, and takes under 0.001% of a core.

### Deadlocks amid convoys
`waits`: 40 hosts with 1,000 other transactions a second, for 10 to 20 s.

| | waiters aborted | others' p99 | others' commits per core-second | victims | broken in: p50, p99 |
| --- | --- | --- | --- | --- | --- |
| no waits | | 7.2 | 242 | | |
| 20,000 waits | 0 | 11.7 | 167 | 0 | |
| and 1,000 cycles over 2 to 8 hosts | 0 | 10.5 | 142 | 1,000 | 6.8, 13.8 |

## Not measured again
### What the features cost
Tokens, checkpoints, metrics, changes of the fleet and local limits take **about 3% more CPU** at the same p99. On 8 hosts `3d7f313`, without them,
gave 539, 546, 562 and 567 commits per core-second, and `3fba80c` 517, 542, 551 and 546.

### Large writes
8 hosts for 5 s at `fc0b0e1`, with `--payload-bytes`. The stores keep every payload, so checkpoints about double the bytes, and the
growing log writes zeros first. On a machine that was busy with other work, the first two rows jammed.

| each update | a second | p50 | p99 | logged for a transaction, four copies | commits per core-second |
| --- | --- | --- | --- | --- | --- |
| 16 KB | 300 | 4.3 | 15 | 330 KB | 159 |
| 16 KB | 1,000 | 6.6 | 37 | 350 KB | 200 |
| 256 KB | 50 | 18 | 40 | 6.1 MB | 21 |

### The log's pace
At `3fba80c`, as is the plot: 8 hosts at 3,000 a second (`pace:0,500,...`). The default is 750 µs, and grows when the disk queues.

| pace, µs | 0 | 500 | 1,000 | 2,000 | 4,000 |
| --- | --- | --- | --- | --- | --- |
| p50, p99 | 2.9, 5.5 | 3.1, 5.3 | 3.6, 5.7 | 4.8, 7.3 | 7.3, 11.5 |
| fsyncs a second, each host | 1,898 | 1,440 | 932 | 531 | 332 |
| commits per core-second | 525 | 565 | 585 | 674 | 684 |

![latency against the pace](../docs/plots/pace.svg)

## Targets
For one machine; [the others](#many-machines) are below. False alarms and the five promises are judged in [guarantees.md](../docs/guarantees.md).

| | required | goal | measured | |
| --- | --- | --- | --- | --- |
| 40 hosts of 30, 6,000 a second: p99 | 10 ms | 3 ms | 13 ms; 22 and 30 with CPU withheld | **missed** |
| highest rate with p99 under 50 ms, against the peer | 5 times | 10 times, and 60,000 | about 2 times the peer's earlier runs; 30,000 on the standard mix | **missed** |
| 8 hosts, 3,000 a second, against the peer: p99 and CPU | half | a fifth | 1.5 to 1.7 times, and 1.2 to 1.3 times | **missed** |
| twice the load: goodput; normal again | 80%; 2 s | | 86% and 112% of 40,000; in 2 s and 1 s | met, once barely; **missed** by `7659fea` at 50,000 and on 4 cores |
| one key, three times: goodput; other keys' p99; normal again | 80%; 50 ms; 2 s | | 87% of its best second; 17 ms; not in 4 s | the last is **missed** |
| 400 hosts of 30 commit | 99.9% | | all | met |
| 1,000 hosts of 2 commit | 99.9% | | all in one run; the other, with 22% withheld, did not end | **missed** in one of two |
| fsyncs of 5 ms: p99 | 50 ms | | 27 ms | met |
| packets a transaction, 150 a second a host | 30 | 20 | 28 | met, not the goal |
| fsyncs a second on a host's disk, at 40 hosts | 800 | 400 | 446 to 513 | met, not the goal |
| a lost host's locks are free | 500 ms | 200 ms; 50 after a kill | 242 ms; 21 after a kill | met; the goal after a kill |
| bystanders' p99, worst second | 50 ms | twice the healthy | 35 to 111 ms; at most 1.4 times | **missed** in three of eight |
| the others have a definite answer; the host commits again | 1 s; 2 s | | 0.88 s, but once 2.05 s; 0.22 s | the first is **missed** in one of eight |
| cycles amid 20,000 waits: p99 | 250 ms | 50 ms | 14 ms, one victim each | goal met |
| 20,000 waits and no cycle | no victim; others' p99 at most doubles | detector under 5% of the CPU | none; 1.6 times; the waits take a third of all CPU | met for 10 s, not the minute |
| an idle daemon | 40 MB, 1% | 15 MB, 0.2% | 18 MB, under 0.001% | met; the goal for CPU |
| a host with 1 GB restarts; is rebuilt (`cargo bench --bench bulk`, one run at `fc0b0e1`) | 10 s; 60 s | | 3.3 s as files, 10.2 s as 5 million rows; 16 s as files | **missed** for rows, whose replay has [since become quicker](store.md#a-host-with-1-gb) |

| miss | what limits it | what we would try next |
| --- | --- | --- |
| 40 hosts | [Two thirds of a commit](time-line.md) is the one shared disk. The hottest lock is held through two forces, and its queue is the p99. With the logs in memory p99 halved. | More than one disk |
| p99 and CPU against the peer | [Nothing stands out](time-line.md): four copies take 21 turns and two forces in a row. Pinning and spinning lost. | Fewer messages. [Redo that rides the vote](redo-rides-the-vote.md) and [leased votes](leased-votes.md) save many, at prices in availability and safety that we would not pay |
| the highest rate | A daemon is one thread with a [flat profile](twice-the-load.md#the-highest-rate). Its turns grow with the load, and the hottest lock is held for several of them. 12 and 16 hosts are slower than 8, since batches shrink and all cores are busy. | Fewer hops for a call; a second thread for local writes [lost](cpu.md) |
| twice the load, on few cores | Locks that refuse early hide the [tangles](twice-the-load.md) that admission listens to. The window has changed since that run. | Measure it again |
| one key | [Its queue may grow to 8 s](earlier-bugs.md#seen-before-7223469-and-not-measured-again), and all newcomers are then refused while it drains. | Refuse while a queue keeps growing, as `3fba80c` did |
| 1,000 hosts | Probably the withheld CPU; the run left no report. [Four earlier runs](quiet-hosts.md) committed everything. | Repeat it with CPU taken away on purpose |
| bystanders, and the late answer | Those three clusters were over 50 ms while healthy, with 9 to 11% withheld. The answer after 2 s is unexplained. | Repeat it on a calm machine |
| the restart | A service that outlives its daemon first frees its old values, one by one, for 6 s. | Values in slabs |

## Many machines
**The target, a p99 of 25 ms at 60,000 a second, is missed.** Every host has 30 services. Traffic between these virtual
machines goes through tunnels that use their own cores, and their processors differ by up to 2 times. **These are single
runs**, and all but one last 6 to 26 s. Each draw of machines is different, so compare figures only within a section.

### Against the bare pattern, on 16 VMs of 8 cores
64 hosts at 9,600 a second, in turn with [the bare pattern](../dev/traces.md#a-whole-series), for 20 and 8 s. Everything committed, and every history passed the checker.

```sh
scripts/series $INDEX $MACHINES /var/tmp/series --rounds 3 --lab ./amalgam 'ad7c76d: ./amalgam-ad7c76d'
```

| | p50, ms | p99 | p99.9 | p99 over bare | socket writes | TCP segments | fsyncs a second | commits per core-second | tries refused | withheld from the worst machine |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| bare | 3.5 | 11.6 | 27 | | | | | 502 | | 17% |
| `ad7c76d` | 9.7 | 39 | 76 | 4.2 | 29.5 | 36.7 | 748 | 216 | 0.7% | 18% |
| bare | 3.0 | 6.8 | 12 | | | | | 557 | | 3% |
| `ad7c76d` | 13.0 | 184 | 1,583 | 26 | 30.9 | 38.7 | 731 | 208 | 6.5% | 28% |
| bare | 3.2 | 7.4 | 82 | | | | | 535 | | 5% |
| `ad7c76d` | 9.6 | 34 | 72 | 4.6 | 29.4 | 36.6 | 746 | 217 | 0.7% | 16% |
| bare | 3.1 | 7.5 | 70 | | | | | 539 | | 2% |

Beside 20,000 waits and 50 cycles a second, `ad7c76d` had a p99 of 43 ms, lost no waiter, and broke the cycles at a p99 of 45 ms.

On 16 other machines two rounds had a p99 of 51 and 41 ms, 3.5 and 4.4 times bare. On a third draw one machine was really cut off for 3 s, and another lost power for 3 s.
Everything committed, and the bystanders' worst second had a p99 of 59 ms, beside 27 to 48 just before. With the power off for 8 s, **2% never committed**, and the bystanders had a second of **4 s**.

### The latest, on 100 VMs of 8 cores
Under load the hypervisor withheld about a tenth of all their time from the worst ten machines, and a quarter from the worst one,
while the average machine was busy for 14 to 26% of it. Leaving out the worst twenty only moved that to others. On each machine:

```sh
amalgam bench --hosts 400 --services 30 --rate 30000 --hottest-rate 5 --seconds 300 --warm-up 5 --ramp 3 \
    --fault kill@100s+3s:40-43 --fault cut@200s+3s:80-83 --cluster c --share 0-3 --start-at 1800000000 --history a.jsonl
```

**With the standard hot keys they jam**, even at half the target rate. A commit call takes 8 to 14 ms, and the hottest key is asked for every 20.
Every history in this section passed the checker. Owners have 16 retries.

| machines, hosts | a second | build | commit | p50, ms | p99 | tries refused | aborted as `failure` | packets |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 100, 400 | **60,000** | `9e38399` | **91%** | 93 | never | 2,969,343 | 278,050 | 48 |
| 80, 320 | 48,000 | `9e38399` | 99.8% | 68 | 11.9 s | 976,700 | 7,238 | 47 |
| 80, 400 | 40,000 | `9e38399` | 97.0% | 220 | never | 1,540,200 | 34,738 | 55 |
| | | `74620e8` | 99.5% | 49 | 10.9 s | 675,208 | 6,942 | 43 |
| 100, 400; two seeds | 30,000 | `9e38399` | 99.99% | 26, 31 | 6.7, 7.1 s | 171,350, 226,856 | 3,199, 11,283 | 43, 45 |
| | | `74620e8` | 99.99, 99.93% | 26, 28 | 5.3, 8.3 s | 143,026, 204,062 | 30, 781 | 38, 41 |

So [clogs](clogs.md) and the faster [lanes](failover.md), which won in the model, **won nothing here, and may have lost**: in each
of three pairs the newer build sent more packets, about twice the detector's messages, and had many more false `failure`s. We have not found why.
The older build was made without link-time optimisation.

**With the hottest key at 5 a second** every transaction of the mix commits:

| machines, hosts | a second | build | p50, ms | p99, ms | commits per core-second | packets |
| --- | --- | --- | --- | --- | --- | --- |
| 100, 400, for **five minutes**, with one machine's hosts killed for 3 s and later another's cut off | 30,000 | `f61d0d2` | 11.2 | 60 | 138 | |
| 100, 400, beside 20,000 waits and 50 cycles a second | 30,000 | `b3f7851`¹ | 16.7 | 83 | 117 | 43 |
| 5, 50 | 1,500 | `b3f7851`¹ | 7.4 | 17 | 144 | 30.4 |
| 40, 400 | 12,000 | `b3f7851`¹ | 9.9 | 63 | 128 | 31.2 |
| 100, **1,000** | 30,000 | `b3f7851`¹ | 13.8 | 61 | 119 | 31.2 |

¹ Without link-time optimisation.

- **Five minutes:** all 9,106,366 committed. Those due in the 5 s from each fault had a p99 of 2.7 s, and those of the next 5 s under 60 ms. The bystanders'
  worst second had a p99 of 1.2 s, and came 65 s after the last fault. The report does not single out their seconds during the faults, so that target is not shown.
- **Waits:** 550 cycles lost one member each, at a p99 of 99 ms. 285 members of convoys were aborted, and 19,302 waits stood throughout.
- **Growth**, at 30 a second on each host where the target has 150: from 50 to 1,000 hosts, CPU for a transaction grows 1.2 times and packets not at all.
  p99 grows 3.6 times, where 1.5 is allowed. The five machines of the smallest run lost little CPU, so we cannot say how much of that is ours.

On another draw, 32 VMs of 4 cores that were 1.3 to 3.3 ms apart when idle, 64 hosts ran 9,600 a second with the standard keys. p99 was 62 and
365 ms at `74620e8`, and 76 and 73 at `7659fea`. With 20,000 waits beside it, the latter lost no waiter, but the mix had a p99 of 11 s and 1% never committed.
That was before [the window was mended](twice-the-load.md), and was not run again. Keeping idle cores spinning shortened the median round trip
by 4 to 28%, and lengthened its p99.

### Before that, on smaller machines that were short of CPU
VMs of 4 cores, at `047a941`. In every run about a quarter of them lost between a fifth of a core and two cores to the
hypervisor, and which ones kept changing. So these show how Amalgam degrades, and cannot be compared with the older runs
below. On each machine it was ([traces.md](../dev/traces.md#on-several-machines) has the rest)

```sh
amalgam bench --hosts 392 --services 30 --rate 58800 --seconds 10 --warm-up 3 --retries 5 \
    --cluster c --share 0-1 --start-at 1800000000 --history a.jsonl
```

| machines, hosts | a second | hottest key | round trip: p50, p99 | commit | p50, ms | p99, ms | packets |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 196, 392; 5 retries | **58,800** | 50 | 3.0, 32 | **82%** | 44 | never | 35.6 |
| 103, 206; 3 retries | 30,900 | 50 | 2.6, 16 | 94% | 28 | never | 35.1 |
| 196, 392; with waits and cycles | 29,400 | 25 | 1.8, 9.5 | all | 14.6 | 63 | 36.6 |
| 100, 100 | 15,000 | 50 | 1.7, 6.0 | all | 12.9 | 244 | 31.0 |

A commit call then takes 6 to 13 ms, and the hottest keys get more than they can serve. Their callers are turned away and
retry, and that is the p99. Two seeds of the last row, with three builds in turn on the same machines:

| | p50, ms | p99, ms | commits per core-second | fsyncs a second, each disk |
| --- | --- | --- | --- | --- |
| about `42de319`: the older rules for jams, and forces by threads | 14.8, 19.5 | 931, 5,483 | 113, 101 | 796, 828 |
| `047a941` | 13.2, 12.7 | 126, 120 | 121, 121 | 778, 788 |
| the same with `force_pace_us = 100` | 13.7, 14.6 | 86, 103 | 120, 117 | 923, 915 |

**Waits and cycles** (`--ramp 10 --warm-up 16 --waits 20000 --cycles 50`, the third row above): 498 of 500 cycles lost one
member each, at a p99 of 55 ms, and the other two had no victim. But 3,783 members of the convoys aborted, probably [turned
away](gridlock.md) by hosts that took themselves for jammed, and only 6,971 waits stood throughout.

**Faults**, at the same rate: 4 hosts killed for 3 s, and later 4 others cut off. All but one of 823,208 committed, and p99
was under 250 ms again 1.5 s after each return. Bystanders' p99 in the worst second was **5 s**. Those hosts were on two
machines, where the target has one, so other hosts' groups may have lost their majority. With one lost machine we have
only [a model's](gridlock.md) 24 ms. Each of these histories passed the checker.

### Earlier, on calmer machines
VMs of 8 cores with 4 hosts each, 1 to 2 ms apart:

```sh
amalgam bench --hosts 400 --services 30 --rate 60000 --seconds 10 --warm-up 12 --ramp 10 --retries 5 \
    --cluster c --share 0-3 --start-at 1800000000 --history a.jsonl
```

| machines, hosts | a second | hottest key | commit | p50, ms | p99, ms | commit call, p50 | packets | commits per core-second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8, 32 | 4,800 | 50 | `3e12ef8`¹ | 6.5 | 16.2 | 3.5 | 28.9 | 218 |
| 50, 200 | 30,000 | 5 | `de86d6d`¹ | 8.3 | 20.8 | 4.6 | 29.7 | 199 |
| 50 others, 200 | 30,000 | 50 | `2eeea7f` | 20.6 | **1,850** | 9.6 | 33.9 | 178 |
| 100, 400 | 20,000 | 17 | `b840bf5`¹ | 6.8 | 14.9 | 3.7 | 31.6 | 129 |
| 100, 400 | 40,000 | 50 | `b840bf5`¹ | 8.5 | 31.1 | 4.6 | 30.7 | 157 |
| 100, 400 | 60,000 | 10 | `13c2e96` | 11.4 | 31.0 | 6.5 | 29.4 | 195 |
| 100, 400 | **60,000** | **50** | `13c2e96` | 27.9 | **3% never commit** | 10.4 | 38.0 | 162 |
| 100, 400, without a ramp | 60,000 | 50 | `b840bf5`¹ | | collapse | | | |
| 8, 32: the baseline's protocol | 4,800 | 50 | before `baseline` | 8.2 until a machine stalled | collapse | | | |

¹ Built from that change before it was rebased.

With the standard hot keys that fleet carried about 50,000. At 30
packets a transaction these machines' network is at its knee: a round trip grows from 1.8 ms to 5, a hot lock is held for
longer than the gap between its callers, and refusals and their retries keep it there. With milder keys every one of 600,000
commits, at a p99 of 31 ms. A disk takes 720 to 750 fsyncs a second. [Redo that rides the vote](redo-rides-the-vote.md)
had a p99 of 10.5 ms at 200 hosts with the standard keys.

| with a fault | all: p99 | bystanders' p99, worst second | back to normal |
| --- | --- | --- | --- |
| 400 hosts, 40,000 a second; one machine's 4 hosts killed for 3 s (`13c2e96`) | 3.5 s | **977 ms** | 6 s after their return |
| 200 hosts, 20,000 a second; 4 paused for 0.5 s (`8b66355`) | 1.6 s | **66 ms** | after 5 s |
| 200 hosts, 30,000 a second, already past the knee; the same (`2eeea7f`) | 5.4 s | **126 ms** | not while the load lasted |

The limit for bystanders is 50 ms, so that is missed too. The merged history of each run above that ended passed the checker.
One run before `69d46b5` did not: in [a jam](stalls.md) a cycle stood for over 3 s.

## Sixteen VMs with the coordinator log
From before [shorter queues and learners](hot-locks.md). `--pin` then meant two cores.

16 VMs of 8 cores, with 64 hosts of 30 services at 9,600 a second. Release builds of `2249f4d` and `ad7c76d` ran in turn for 12 s each, with
[the bare pattern](../dev/traces.md#a-whole-series) between them. The hypervisor withheld 4 to 10% of their time, and up to 29% from the worst machine. The checker passed every history.

```sh
scripts/series INDEX MACHINES /var/tmp/series --rounds 3 --seed 11 --seconds 12 --warm-up 4 --bare-seconds 4 \
    'old: ./amalgam-old' 'new: ./amalgam' 'pin: ./amalgam --pin'
```

| | bare | `ad7c76d` | now | now, each host on two cores of its own |
| --- | --- | --- | --- | --- |
| p50 | 5.2 to 6.7 | 39, 46, 39 | 8.3, 11.0, 9.4 | 8.6, 11.1, 9.3 |
| p99 | 11 to 20 | 9,140, 12,477, 11,440 | **30, 42, 34** | 29, 39, 30 |
| p99 over bare | | over 500 | 1.6, 2.3, 2.5 | 1.7, 2.1, 2.1 |
| p99.9 | 15 to 30 | 13,531, never, never | 141, 82, 56 | 44, 75, 48 |
| committed | all | 99.9, 99.2, 99.6% | all | all |
| commits per core-second | 367 to 409 | 173, 170, 173 | 235, 224, 238 | 235, 232, 240 |
| socket writes; TCP segments | | 38; 45 | 13.0; 16.6 | 12.9; 16.6 |

No try ended as `failure`. **The target of twice bare is missed in two rounds of three.** A call wakes four processes where the bare pattern wakes one, and each wake-up
can meet a core that is withheld.

**Worse machines are far worse.** Half an hour earlier the same VMs lost 11 to 16% of their time, and up to 43% on the worst, and the bare pattern had a p99 of 26 to 44 ms.
The hottest keys were then past their limit. Builds from just before the last tuning, without link-time optimisation, had a p99 of 0.2 to 9 s there, and lost about 0.1%.
The tuned one had 53 to 80 ms as the machines grew calmer, and was never run at their worst ([every figure](blockers.md#on-machines-that-are-past-the-keys-limit)).

| one run each, on those VMs | |
| --- | --- |
| twice the load for 8 s; four times | all commit, at a p99 of 7 s; and of 14 s. No `failure` |
| six replicas, on an earlier build | 17.2 writes and 22.2 segments, and a sixth more p50, so four stay the default |
| a machine loses power for 4 s, on an earlier build and the worse machines | its hosts serve 0.6 to 0.8 s after their start. Bystanders' p99 was 70 ms before, 49 to 80 meanwhile, and **1,250 in the second after its return** |
| a machine is cut off for 3 s (`--cut`) | all commit. Bystanders' worst second is 45 ms, as in health; everybody's p99 is 3.3 s |
| all 64 hosts lose power at once, as the lab plays it, and one stays down | the others serve 2.0 s after their start, and the last after 2.1 s. Bystanders had one second of 2.7 s later on |
| 20,000 waits, and 50 cycles a second (`--waits 20000 --cycles 50`) | no waiter is lost, and cycles are broken in 33 ms, or 71 at p99. The mix has a p99 of 86 ms; on the worse machines it was 11 s |
