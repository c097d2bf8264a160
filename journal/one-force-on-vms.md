# The commit with one force, on many machines

> [Paced links](paced-links.md) have replaced the spacing of a congested host. The rest stands.

## The questions
On one machine 40 hosts share a disk, and [that disk is their limit](commit-roofline.md). A round trip there is nearly free. Between virtual machines it is the other way round. So one machine cannot answer these:

1. With real round trips and a disk for every four hosts, how far is p99 from the bare pattern, with four replicas, with six, and with counters? What do the slowest 1% wait for? Twelve machines are the fewest that hold two copysets of six.
2. Once that is clean: do 400 hosts carry 60,000 a second, also beside faults and 20,000 waits, and do 1,000? That takes 100 machines.

The first twelve machines raised a third question. A round trip took twice as long under our load as under that of `7223469`, and each machine sends all its packets through one thread.

3. Is that thread the limit? The same cores for each host, as 24 machines of two cores with one host each, have four times as many. If their two cores are then the limit, 24 machines of four cores tell that apart, with one host each and with two.
4. Before 100 machines are asked: are the runs with faults, with waits and with many hosts on each machine clean on twelve, if the keys are cool enough for them?
5. On 100 machines the packets queued. Does it pay to send fewer of them, at the price of more waiting? Twelve machines with many hosts each queue in the same way.
6. It does. Do 400 hosts then carry their load, and 1,000?

Each question had a set of machines of its own. Every figure is one run of 5 to 20 s, in ms. The hypervisor withheld 5 to 19% of the CPU on average, and 20 to 65% on the worst machine. That moves p50 more than most changes do.

## The hot key is past its limit
Each host has 150 transactions a second. *Cool* keys are `--hottest-rate 5`. Cells are p50 and p99.

| machines × cores, hosts on each | bare | `7223469` | four replicas | six | six, counters | six, cool |
| --- | --- | --- | --- | --- | --- | --- |
| 12 × 8, 4 | 7, 25 | 23, 8,989 | 7,846, 25,668 | 5,271, 25,445 | 13,407, 26,957 | 37, 4,986 |
| 24 × 2, 1 | 6.5, 23 | 12, 52 | 66, 9,418 | 212, 12,566 | 38, 1,871 | 28, 100 |
| 24 × 4, 1, with first forms of the floor and the counters' cap | 7, 23 | 10, 79 | 16, 136 | 26, 3,752 | 16, 64 | 17, 59 |
| the same, 2 | 7.5, 50 | 18, 1,934 | | 3,588, 18,031 | 39, 10,974 | did not end |

A program in C that plays only the protocol's packets, forces and locks jammed on the first two sets too. We did not keep the logs of the run that did not end.

An exclusive lock is held for about 3.5 round trips and a force: one for its return's proof, one for the owner's later calls, one for the commit, and a half for the outcome. `7223469` needed 2.2.
The hottest key takes about 65 turns a second, so it is full once a round trip takes about 3.5 ms. On the first set a round trip took 2.9 ms under the load of `7223469`, and 6.5 under ours.
Each machine passes all packets through one thread, and we send it 30,000 a second each way.

Rules for the queue cannot cure that. `sim-load --no-overheads --replicas 4 --hosts 12 --services 30 --rate 4800 --seconds 5 --round-trip-ms 2.8 --tail-ms 10`, with [these switches](one-force-on-vms-locks.patch):

| each by itself | p99 |
| --- | --- |
| no change | 2,540 |
| a blocker's head start is 30 ms, not 10 s | 2,816 |
| blockers are refused behind one turn; only behind four | 2,653; 3,057 |
| all who may hold locks are refused behind one turn | 3,178 |
| short pauses until an age of 1 s | 2,409 |
| four times the budget for retries, which doubles the refusals | 2,370 |

These would shorten the hold, and were only reasoned. Guardians that tell a waiting host of the decision would save 14%. To run and prove the next holder's call ahead of time would save 28%, and bring cascading aborts.
One witness under a lease would save 40% of the packets, but make answers depend on a clock.

## Counters tied a knot
Readers and adders each share one turn, so the cap on a queue never applied. The first set had 14,191 deadlocks and 31,485 timeouts, and 105 cycles stood for over 3 s.
`sim-load --bumps`, with 24 hosts at 7,200 a second, round trips of 7 ms and a tail of 20, shows the same.

| at a counter, a try that can yield is refused | unfinished of 29,173 | deadlocks | p99 |
| --- | --- | --- | --- |
| as before | 15,594 | 4,757 | 6,412 |
| if it has met a queue elsewhere | 9,627 | 2,171 | 5,703 |
| if it reads beside three holders | 11,296 | 1,069 | 5,834 |
| behind eight waiters; four | 6,979; 28 | 20; 12 | 5,710; 5,156 |
| behind any other turn | 0 | 5 | 2,044 |
| **that, or behind 16 waiters, and only on a server with other contention** | 0 | 8 | 2,602 |

With round trips of 4 ms it costs 6% more tries, and p99 goes from 98 to 93. On the last set above, deadlocks fell from 7,883 to 7, and p50 from 6,476 to 39.

## A floor under admission
With cool keys, the slowest 1% were the owners of the one starved machine. They waited 5 s to begin, and then took 70 ms. Its limit had fallen to eight transactions, although most of its work was for other hosts.
These runs have twelve simulated hosts. In the first column three are paused for most of the time. In the second the network is nearly full, and has two rushes.

| | starved: p99 | full network: commits of 33,199 |
| --- | --- | --- |
| no floor | 12,838 | 29,079 |
| a floor until calls take 100 ms | 294 | 26,600 |
| and the slow start is called off meanwhile | 278 | 26,567 |
| and the backlog gets none of the floor | 287 | 25,968 |
| **and only until 25 ms, unless this host alone is short of CPU** | 287 | 28,394 |

We first let the limit itself ignore harmless delay, and made the slow start wait for more samples. Small fleets then no longer recovered from a full network, so that was dropped.
On twelve machines the p99 of `begin` fell from 4,954 to 5.5 with the second row. The third was for a run with a cut, in which a starved machine's interval had grown unnoticed, and bystanders' p99 was 4.5 s. We have not repeated that run.

## Fewer packets while they queue
We had first reasoned that gathering would gain nothing, since it waits about as long as it saves. That holds at round trips of 6 ms. On 90 machines they took 16.
A *congested* host spaces its entries by the queueing delay, and hears its guardians itself. [A patch](one-force-on-vms-switches.patch) has the switches. Twelve machines, cool keys; the share withheld is in brackets.

| | 48 hosts: p50, p99 | again | segments | 120 hosts: p50, p99 | segments |
| --- | --- | --- | --- | --- | --- |
| neither | 34, 88 (13%) | 36, 88 (14%) | 51, 51 | 62, 2,587 (17%) | 62 |
| only spacing, by half the delay | 35, 86 (14%) | 40, 97 (17%) | 43, 41 | | |
| only hearing its own guardians | 33, 78 (11%) | 37, 82 (15%) | 46, 44 | | |
| **both, from a delay of 2 ms** | 30, 75 (10%) | 34, 78 (14%) | 39, 33 | 40, 106 (12%) | 44 |
| with half the spacing | 27, 62 (8%) | 47, 127 (19%) | 44, 33 | 48, 121 (15%) | 46 |
| from 1 ms | 32, 73 (11%) | 29, 67 (11%) | 32, 34 | | |
| always | 25, 66 (7%) | 39, 291 (17%) | 38, 34 | 30, 70 (7%) | 50 |

So it saves a third of the segments, and at 48 hosts its effect on latency is within the noise. On the simulated full network above, all 33,199 commit, and p99 falls from 9,505 to 182.
**It has a price where packets are not the cause of the delay.** The simulated starved hosts went from 287 to 9,615, since the spacing takes their calls past 100 ms. With milder pauses they went from 169 to 208.

## A hundred machines
| build | load, with cool keys | |
| --- | --- | --- |
| before gathering | 400 hosts, 60,000 a second | One machine's hosts were deposed and stayed closed. The run did not end |
| | 400 hosts, 30,000 | That machine's owners were still being served 40 s after the load. The run did not end |
| | without the ten worst machines: 360 hosts, 54,000 | All commit. p50 82, p99 10,301, 56 segments. Two other machines were now starved |
| with it, on other machines | [three runs](benchmarks-of-0.2.0.md#020-on-many-machines) | 32 segments at 400 hosts, and 39 at 1,000 |

The first of those three had a p99 of 180 to 500 ms from its third to its eighth second, on the ten machines that we looked at. Then one machine's hosts were deposed, and [the jam](bugs/wide-fleet-jams-on-slow-machines.md) lasted until the load ended.
The run with counters had no control without gathering, so we do not know whether the spacing helped to jam it.

The checker reported three stranded locks. In two, the waiter's reply came 8 and 12 ms before that of its own nested call. The root holds replies until it has heard of that call, and the checker allowed only 1 ms between them.
The third fits a holder whose reply was held in the same way. The checker now allows 50 ms, after an independent check found 200 too loose. **We lost that history before we could check it again.**

## All of it, on one machine
Three alternating runs of release builds, with seed 1021, on a machine that withheld several percent of its CPU at 40 hosts. Everything committed, and the checker passed every history.
Both builds jam there. Far past the limit the new one has a lower p50 and a higher p99.

| p50; p99 | `89db7f92` | `bab11c70` |
| --- | --- | --- |
| 40 hosts, 6,000 a second | 22, 96, 46; 1,018, 7,401, 4,133 | 27, 25, 33; 2,261, 1,276, 2,723 |
| 8 hosts, 3,000 | 5.4, 5.9, 5.5; 11, 13, 12 | 5.7, 5.8, 5.5; 13, 13, 11 |
| 8 hosts, 14,000 | 56, 71, 73; 2,854, 6,710, 4,228 | 54, 157, 42; 3,561, 4,845, 4,513 |
| 8 hosts, 20,000 | 121, 473, 173; 10,191, 12,959, 9,802 | 109, 93, 89; 13,373, 14,362, 14,466 |
