# Four hundred hosts, on a machine each

**The target is missed.** With cool keys, 400 machines carry 60,000 a second until one of them stalls. Then the whole fleet can jam. With the standard mix it jams in two seconds.
No history has a wrong answer. One jam broke the promise to decide in 5 s. [A second try](four-hundred-hosts-again.md) followed.

## The questions
One machine cannot say what a round trip, a tunnel and a hypervisor cost, and twelve cannot say what 400 do to each other.

1. On 24 machines with one host each: how few cores serve, where does their time go, and does every script work, faults and checks included?
2. On 400: do they carry 60,000 a second, also beside faults and 20,000 waits, and do 1,000 hosts? If not, what breaks first, and where does the time go?

## Method
A guided build of `e5233c8f`, with the driver of `8e0f7654`. Each host has 30 services, six replicas, TLS and real fsync. Daemons and services ran under the ordinary scheduling policy (`chrt -o 0`), not the lab's batch policy.
*The setting* is `--set machines_are_never_rolled_back=true`, and *cool* is `--hottest-rate 5`. Times are in ms.

```sh
scripts/series INDEX MACHINES DIRECTORY --hosts-each 1 --players 400 --warm-up 3 --seconds SECONDS --drain DRAIN SERIES_OPTIONS 'NAME: amalgam OPTIONS'
```

**Every figure is one short run.** The 425 machines were held for 18 minutes, so no run had the two minutes or the 30 s that we had planned. Retries ended 1 to 6 s after the load, and *never* means not by then.
We chose each run after seeing the last, and left out more machines as we went. So the later runs are no fair sample.

The machines are virtual, with three cores each. Their packets go through a tunnel that runs on those cores. An idle round trip takes 2.2 ms, and an fsync 1.0.
A survey of 3 s left out the worst 24 of 424, which lost 3 to 29% of their CPU. The rest lost at most 3% then. **Under load they lost 2 to 5% on average, and the worst 31 to 56%.** Which one that is changes within seconds, so a survey cannot find them all.
We later replaced three more (†), and then another three (‡), with the best of the 24.

## How few cores serve
Twelve machines of each size, with cool keys and a build without link-time optimisation. Cells are p50 and p99 of two runs, with the mean share of CPU that was withheld. The second had its logs on a disk with fewer layers.

| cores | bare | the setting | defaults |
| --- | --- | --- | --- |
| 2 | 13, 92 (15%); 22, 115 (27%) | 33, 136 (15%); 21, 136 (14%) | 50, 187 (12%); 40, 107 (10%) |
| 3 | 24, 94 (22%); 9.7, 44 (7%) | 14, 46 (9%); 10, 45 (5%) | 64, 8,992 (15%); 23, 58 (12%) |

Two cores carry the load at twice the latency, with no room for more. We took three. The batch policy had the higher p99 in six of eight pairs, which is within the noise.

## The runs
All are at 60,000 a second, unless they say otherwise. The bare pattern had a p50 of 7.0, and a p99 of 34 before these runs and 22 before the last five. None was played after them.

| options | s | p50 | p99 | committed | goal |
| --- | --- | --- | --- | --- | --- |
| cool, the setting | 25 | 5,168 | never | 99.07% | All commit, with twice the bare p99. **It jammed, with 91 late decisions and 13 stranded locks** |
| the same † | 15 | 14 | 679 | 99.87% | **Missed** |
| the same ‡, seed 2 | 25 | 12 | 143 | all | **6.4 times bare.** Until a host was deposed in second 20, p99 was about 30 to 80 |
| the same, `--set patience_ms=10000` | 15 | 12 | 103 | 99.95% | A control, in which nobody was deposed |
| cool, defaults | 20 | 32 | 266 | 99.90% | All commit, with three times the bare p99. **7.8 times.** All that did not commit were born on one machine |
| the same ‡, seed 2 | 45 | 3,889 | never | 70.98% | **It jammed** from second 10 on |
| cool, the setting, `--rate-each 50`: 20,000 a second | 15 | 9.3 | 27 | all | |
| cool, defaults, the same | 15 | 14 | 57 | 99.996% | |
| standard mix, the setting † | 10 | never | never | 46.6% | All commit, with a p99 under 250. **It jammed** |
| standard mix, the setting, `--plans` ‡ | 10 | never | never | 56.1% | **It jammed** |
| standard mix, defaults ‡ | 10 | never | never | 41.9% | **It jammed** |
| `--hottest-rate 20`, the setting ‡ | 10 | 13 | 137 | 99.996% | The hottest rate that held. With the defaults we tried nothing between 5 and 50 |
| cool, defaults; series: `--power-loss` 4 `--cut` 4 `--wipe` 1 † | 30 | 50 | never | 97.79% | Below |
| cool, defaults, `--warm-up 7 --waits 20000 --cycles 50` ‡ | 12 | 35 | 314 | 99.988% | Below |
| cool, defaults; series: `--rate-each 15 --power-loss` all ‡ | 25 | 29 | never | 98.6% | Below |
| cool, defaults; series: `--players 334 --hosts-each 3 --rate-each 60` ‡: 1,002 hosts | 12 | 268 | never | 93.7% | **It jammed** when a machine with three hosts stalled |

| row | goal | result |
| --- | --- | --- |
| past the hottest rate | Cool keys keep twice their p99 | **Missed.** Their p50 was 48 to 260, and over 1% never committed |
| four machines lose power at 6 s, for 4.5 s; four are cut off at 19 s, for 5.7 s; one comes back empty at 28 s | Nothing is lost, and all is decided in 5 s | Met, but for five delays that the checker excused because of the faults |
| | Stranded locks are free in 0.5 s | **Missed.** Of 40, the median took 21 ms and the last 2.0 s |
| | Bystanders keep twice their p99, which was 124 to 211 | **Missed.** 745 after the power loss. After the cut the fleet jammed, and did not recover |
| waits and cycles | Every cycle is broken in 3 s, and no victim is false | Met: 638 cycles, the last in 485 ms. 19,261 waits stood throughout, and 26 aborted |
| | 99% in 250 ms | **Missed:** 421 |
| all 400 lose power, at 6,000 a second from twelve other machines | Every store is open 10 s after the last start | Met: 1.8 s. The outage lasted 8 s, which is longer than an owner's 16 retries |

## Where the time goes
These are the two runs with cool keys that held with the default patience: the third row and the fifth. The limit is the bare pattern on the same machines.
It sends only a datagram for each call and answer, and forces one block on three hosts. By arithmetic, two stages of calls and one replicated force are three idle round trips and an fsync, or 7.6 ms.

| | the limit | the setting | defaults |
| --- | --- | --- | --- |
| p50 | 7.0 | 12.4 (1.8 times) | 32.2 (4.6 times) |
| p99 | 22 and 34 | 143 (6.4 times 22) | 266 (7.8 times 34) |
| CPU for a transaction, all machines together | 4.3 | 7.9 (1.8 times) | 11.6 (2.7 times) |
| packets for a transaction | 12 | 20 | 59 |
| **A transaction's phases:** typical; slowest 1% | | | |
| the owner starts late | | 0.1; 1.2 | 0.4; 1.8 |
| earlier tries | | 0; 706 | 0; 368 |
| waiting to begin | | 0.3; 750 | 0.8; 1,122 |
| waiting for locks | | 0.1; 161 | 0.8; 98 |
| calls | | 6.9; 92 | 22; 145 |
| commit | | 5.0; 11 | 8.2; 26 |
| in all | | 12; 1,722 | 32; 1,760 |
| **Their means by birth machine:** median; 90%; last | | | |
| earlier tries | | 2.2; 4.1; 946 | 0.2; 0.4; 6,014 |
| waiting to begin | | 1.7; 2.5; 1,244 | 1.0; 1.6; 5,077 |
| waiting for locks | | 2.1; 3.0; 4.4 | 3.9; 4.7; 12 |
| calls | | 8.4; 10; 33 | 25; 30; 94 |
| commit | | 5.1; 6.2; 20 | 7.5; 9.9; 42 |
| in all | | 20; 24; 2,212 | 37; 46; 11,226 |
| from the daemon's start until it has called all hosts and all are ready, in s | | 6.4; 7.0; 7.3 | 8.0; 8.7; 9.2 |
| **The best 90% of the machines,** in percent of their three cores | | | |
| computing: the daemon, with its system calls | 4 | 11 | 14 |
| computing: services and owners | | 4 | 4 |
| sending: the tunnel's two processes | 12 | 17 | 30 |
| kernel threads, for the tunnel and the disk | 6 | 10 | 13 |
| withheld by the hypervisor | 2 | 3 | 4 |
| idle, with a write under way | 4 | 3 | 2 |
| idle, waiting for packets | 73 | 55 | 36 |
| **The same machines,** in percent of the time | | | |
| the daemon's loop runs; is in line for a core | | 31; 9 | 39; 22 |
| an fsync is under way | | 42 | 57 |
| **Why the slowest 1% were slow,** in percent | | | |
| they touched a slow host | | 34 | 64 |
| others' locks | | 41 | 25 |
| retries | | 18 | 4 |
| none of these | | 7 | 7 |

The shares come from the kernel's counts for each thread. They add up to a little over 100, since interrupts are counted in ticks. We could not split the kernel threads between network and disk.
The phases are of the transactions that committed. A slow host's calls or commits have twice the median host's p99: there were 27 and 24, and 32% and 25% of all transactions touched one.

**The last machines were slower machines.** Of the 40 with the highest p50, 35 in each run were in the worst tenth by withheld CPU or by fsync time. About two thirds had more work too, as every fourth host does.
With the setting, the very last lost half to three quarters of its CPU for some seconds, and was deposed. With the defaults, the last had fsyncs of 9.5 ms and a slow tunnel, and [refused its own owners](bugs/slow-link-holds-back-its-owners.md).

So the typical transaction is within twice the limit with the setting. The defaults are not: they send three times the packets, and these machines spend 100 µs on each in the tunnel alone.
A call to the median host takes 2.6 ms with the setting, and 7.1 with the defaults. In both, the tail is the slow machines, and it is not the commit that waits for them.

A host's costs hardly grow with the fleet while all is calm. From 12 hosts to 400, segments go from 18 to 20 with the setting and from 50 to 59 with the defaults, and a daemon from 25 MB to 40.

## What stands in the way
### 1. News of dead transactions swamps every host
A transaction that gives up on a lost host is declared dead. That is news, which every host passes to every other: each time the whole row of that birth host, with all its earlier deaths.

| run | depositions | deaths | MB a second from each host | the median loop's busy share |
| --- | --- | --- | --- | --- |
| the setting, with ten times the patience | 0 | 5 | 0.9 | 26% throughout |
| the setting ‡ | 1 | 2,684 | 1.4 | 26%, then 48% in the second after |
| the setting † | 7 | 4,867 | 2.3 | 26%, then 33 to 43% |
| the setting | 64 | 36,775 | 13.4 | 29%, 70% four seconds later, and 94% after fourteen |
| defaults | 4 | 295 | 1.5 | 37% throughout |
| defaults ‡ | 6 | 31,985 | 11.1 | 34%, then up to 88% |
| defaults, with the faults | 18 | 26,153 | 7.3 | 38%, up to 54% after the power loss, and 88% after the cut |

In the first jam, merging, copying and decoding news took 26 to 41% of the daemon's samples on four machines, and under 1% in a calm run. Slow loops got more hosts deposed, which made more deaths.
In the second jam the slow machine had recovered by second 21, and the fleet had not when the next stalled, in second 31. Every jam with cool keys began with one or two machines that lost over half of their CPU, or whose fsyncs took 18 ms or more, or with the cut.

`sim-load` shows the deaths, but charges nothing for bytes, so it does not jam. [A cure](bugs/news-storm-jams-a-wide-fleet.md) came after these runs, and has not been tried on many machines.

### 2. The standard mix has a hot key on every host
At 60,000 a second it has 380 keys that are used over 35 times a second, and 980 over 20 times. One transaction in ten uses two of the latter. On twelve hosts there are a handful, and the mix held there with the setting in two runs of four.
Here some hot key is always on a slow machine. Those who wait for it hold others, [and then cool keys wait too](bugs/many-hot-keys-hold-up-cool-ones.md).
With the setting, commits fell from 60,000 a second to 30,000 in 1.5 s, and to 10,000 in eight, while the loops were a third busy and news was rare. The detectors sent 15 messages for each transaction. Plans only slowed the fall.

### 3. Slow machines
Even with no jam, a quarter of the transactions touch one of some 25 slow hosts, and a call cannot go elsewhere. The bare pattern touches them too. But at 20,000 a second our p99 with the setting is 27, so most of the excess is probably queueing on those machines.

## What the series needed
| problem | change |
| --- | --- |
| Each machine asked every host in turn whether it was done, so all 399 polled the last one, 20 times a second each | A dissemination barrier, in which a host is asked by at most nine others |
| A start time had to be guessed, with room to spare | `--start-on-cue`. 400 hosts are ready 5 to 10 s after their start, and 1,002 after 22 |
| A jam took minutes to drain | `--give-up-at`. Every jam ended within 35 s of its load, with its final reads |
| All machines read host 0's clock at once | They take turns |
| Checks held up the runs | The first machine runs no hosts, and checks meanwhile. 6.7 million attempts fitted its 32 GB |

We guessed wrongly that the defaults would jam where the setting had: they held, on the same machines and a minute later. Whether a run jams depends on whether a busy host stalls in it.
The rehearsal's first meter missed the owners' threads, which end with the load. For a second try, survey fsync too: the worst machine of several runs lost little CPU.

## The changes that followed, on one machine
[Fewer segments](fewer-segments.md), [the rules for stragglers and news](stragglers.md), and [that for stuck holders](stuck-holders.md), all together. **At these sizes they save a tenth of the segments, and neither time nor CPU.** Whether they end the jams of 400 machines is not known.

Three alternating runs of `amalgam bench` on 32 idle cores, with seeds 8100 to 8102, in builds without LTO. Under 1% of the CPU was withheld. Each cell has `e5233c8f`, and then `e345223c`.

| | p99, ms | commits per core-second | segments |
| --- | --- | --- | --- |
| `--hosts 40 --services 30 --rate 6000 --seconds 3` | 786, 164, 160; 707, 143, 715 | 200 to 208; 201 to 208 | 59; 51 |
| that, with the setting | 33, 30, 30; **29, 39, 48** | 269 to 273; 269 | 20; 18 |
| and with `--steal 4-7:50/5,100` | 6,280, 2,590, 2,520; 2,540, 3,050, 2,780 | 175 to 227; 216 to 219 | 28; 24 |
| `--hosts 12 --rate 1800 --seconds 3 --round-trip-ms 2,10` | 1,550, 2,100, 1,440; 1,340, 1,450, 1,300 | 150 to 158; 152 to 157 | 72; 66 |
| `--hosts 64 --services 3 --rate 5000 --seconds 8 --hottest-rate 5`, a pause of 1.5 s and a cut of two hosts | 2,300, 1,970, 2,110; 2,020, 2,280, 2,040 | 177 to 180; 178 to 180 | 54; 48 |

In the last row, the bystanders' p99 in their worst second was 144, 127 and 129 ms before, and 117, 122 and 124 after. So 64 hosts are too few for a storm of news.
The second row looked worse than before. [Nine more runs of each](always-paced.md#had-the-setting-become-slower) put that within the noise.
