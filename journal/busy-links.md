# The links of a busy host: fewer packets, and still one thread

Two changes were kept. A host that waits for cores paces its links, and has its peers do so. And a read no longer draws an acknowledgement that nobody needs.
**A thread for the writes gained nothing, on any machine.** Neither change saves a host that is past its capacity.

## The problem
On 56 machines of three cores, at 150 transactions a second on each, a commit took 46 TCP segments, of which 6 were bare acknowledgements. The tunnel and its kernel threads took 90% of a core.
The median daemon's loop ran for 46% of the time and waited for a core for 15%, while over a core was idle. A machine that lost half of its CPU set the fleet's p99.

We timed the parts of each turn. These are percent of the wall clock, so they include waits for a core within a turn:

| 56 machines, cool keys, two of them lose 65% more | turns a second | reads, TLS and decoding | the core | TLS and writes to links | writes to services |
| --- | --- | --- | --- | --- | --- |
| the median host | 2,971 | 8 | 40 | 11 | 3 |
| the four slowest, each with three times the usual calls | 113 to 257 | 15 to 19 | 56 to 60 | 8 to 10 | 7 to 10 |

So a second thread could take a sixth of a slow loop's work at most.

## The trials on 56 machines
That same case, 10 s each, in turn, with one binary. [The patch](busy-links-trials.patch) has its switches, and applies to `a3792d7d`. The machines lost 7 to 10% of their CPU besides, and the worst over half.
Every history passed. Each row is one run. In all of them some host was past its capacity, so p99 tells only how soon it fell behind.

| | p50, ms | p99, ms | writes | segments | commits per core-second | the median host's p50 |
| --- | --- | --- | --- | --- | --- | --- |
| none | 74 | 5,291 | 36.1 | 41.0 | 93 | 50 |
| **pacing by the wait for a core** | 63 | 4,584 | 26.0 | 28.9 | 101 | 44 |
| a thread writes, after a turn of over 300 µs | 74 | 9,038 | 36.6 | 41.6 | 92 | 50 |
| turns up to 1 ms apart, by the wait for a core | 82 | 8,315 | 31.7 | 35.9 | 100 | 55 |
| **every read peeks,** with Reno and eight segments | 73 | 9,911 | 36.3 | 38.2 | 93 | 50 |
| some minutes earlier: none | 62 | 10,277 | 40.1 | 45.3 | 89 | 46 |
| pacing, and turns apart | 53 | 8,676 | 27.0 | 30.0 | 104 | 45 |

Then the rule as it was kept, on a build that peeks, and without the two starved machines. Again each row is one run.

| | | p50, ms | p99, ms | committed | segments | commits per core-second | CPU withheld |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cool keys | without | 39 | 523 | all | 40 | 96 | 10% |
| | **with** | 36 | 446 | all | 29 | 103 | 10% |
| | with intervals twice as long | 36 | 371 | all | 28 | 104 | 10% |
| the standard mix, which jammed | without | 215 | never | 90.5% | 52 | 73 | 7% |
| | **with** | 334 | never | 88.3% | 45 | 73 | 10% |

That pair worried us, so we played the mix again, on a build that also had the new rules for lines and for slow hosts. It jammed in every run. They are in the order in which they ran, and the last two had another seed.

| | p50, ms | committed | those with cool keys: p50, p99 | segments | commits per core-second | withheld from the worst machine |
| --- | --- | --- | --- | --- | --- | --- |
| **with** | 121 | 99.0% | 38, 2,653 | 41 | 89 | 55% |
| without | 130 | 99.0% | 49, 585 | 47 | 85 | 45% |
| with intervals twice as long | 99 | 97.5% | 382 at p99 | 38 | 89 | 47% |
| without | 193 | 88.1% | 57, 5,056 | 46 | 78 | 56% |
| **with** | 232 | 88.4% | 50, 11,050 | 40 | 80 | 59% |

**On the standard mix we can show no gain, and have not ruled out a loss.** The p99 of cool keys was worse with pacing in all three pairs. But each of those runs also had the more starved worst machine, and the run with the most pacing had the best.
Contended work passes the pacing, so it saves only an eighth of the segments there. We kept it for the cool runs and the simulator. The longer intervals did best everywhere, but in single runs, and they would start at a wait of 4%, which we have not tried on a lightly loaded fleet.

`sim-load --hosts 18 --services 10 --rate 2700 --seconds 3 --round-trip-ms 2.3 --tail-ms 4 --cpu-us 25 --fsync-ms 1 --retries 100 --hottest-rate 45 --cores 14` has hot keys just short of their limit. Over four seeds, p99 in ms was:

| without | **with** | and contended entries still go to all guardians | with intervals twice as long |
| --- | --- | --- | --- |
| 194, 128, 202, 209 | 135, 116, 151, 135 | 192, 103, 168, 138 | 107, 99, 106, 118 |

## Which sign starts the pacing
The tables below are from `amalgam bench --seconds 2` on 32 cores, without LTO, in three alternating rounds. Cells are p50 and p99 in ms.

| | 12 hosts at 3,600, `--round-trip-ms 2,5`, cool keys | 8 hosts at 7,000, cool keys | 40 hosts of 30 at 6,000, cool keys |
| --- | --- | --- | --- |
| the loop is busy; it waits for a core | 80%; not measured | 98%; not measured | 74%; 23% |
| no pacing | 21, 39 / 22, 38 / 21, 38 | 14, 28 / 16, 30 / 14, 27 | 18, 33 / 17, 32 / 31, 68\* |
| by how busy the loop is | 28, 50 / 29, 50 / 28, 49 | 21, 41 / 20, 35 / 21, 37 | |
| the same, with intervals that begin together | 27, 48 / 28, 49 / 27, 48 | 18, 35 / 19, 34 / 18, 33 | |
| by its wait for a core | | | 22, 39 / 28, 61\* / 36, 71\* |

A star marks a round in which the hypervisor withheld CPU.

- **How busy the loop is, is the wrong sign,** and it was the plan. A healthy loop is 80 to 98% busy, since [its turns shrink to fill the time](long-turns.md). Pacing it costs a third more time, and frees cores that nobody wants.
- **The wait for a core is not enough either.** Forty hosts on one machine wait longer than real ones do, and even an idle fleet on two cores waits for 14%. But their packets are cheap, and their round trips short.
  So the interval is also at most the link's round trip, in whole milliseconds.
- **Intervals that begin together** gave 5% more commits per core-second in the first column, since one turn then serves all links.

With the rule as it was kept:

| | without | with | segments, in the first round |
| --- | --- | --- | --- |
| 12 hosts at 3,600 with that delay, on 12 cores | 44, 87 / 58, 117\* / 52, 107\* | 42, 76 / 54, 114\* / 45, 85\* | 25, 15 |
| 10 hosts of 30 at 1,500 with that delay, each on 3 cores; one loses 80% | 22, 124 / 22, 139\* / 22, 151\* | 22, 101 / 32, 219\* / 23, 132\* | 38, 35 |
| 40 hosts of 30 at 6,000, cool keys | 16, 29 / 21, 43\* / 50, 120\* | 17, 31 / 25, 49\* / 23, 53\* | 45, 44 |
| the same with the standard mix | 28, 866 / 92, 2,546\* / 101, 2,541\* | 27, 790 / 64, 2,409\* / 78, 2,445\* | 50, 48 |
| 8 hosts at 200, on 2 cores | 7, 21 / 7, 21\* / 8, 21\* | 6, 17 / 9, 28\* / 6, 27\* | 45, 45 |
| 3 hosts at 2,500, on 4 cores | 5, 12 / 8, 19\* / 6, 17\* | 5, 11 / 5, 14\* / 6, 15\* | 6, 6 |
| 6 hosts at 500 with 32 KiB in each update, on 8 cores | 58, 224 / 125, 524\* / 58, 196\* | 92, 344 / 63, 290\* / 105, 330\* | 162, 173 |

The last row is inconclusive: its runs vary twofold either way, and pacing did not lower its segments.

With cores to spare, neither change shows. These are before both, and after:

| | before | after |
| --- | --- | --- |
| 8 hosts at 200 | 5, 11 / 5, 12 / 6, 12 | 5, 11 / 6, 11 / 6, 13 |
| one hot key at 400, on 4 hosts | 4, 24 / 4, 31 / 6, 25 | 5, 25 / 6, 42 / 5, 23 |
| chains of 8 calls, at 1,500 | 11, 20 / 11, 19 / 11, 20 | 11, 20 / 11, 19 / 12, 21 |
| 3 hosts at 5,000 | 7, 14 / 7, 15 / 8, 17 | 7, 14 / 7, 15 / 8, 16 |
| 32 KiB in each update | 40, 183 / 27, 88 / 41, 161 | 48, 298 / 26, 73 / 66, 219 |

**But a lightly loaded fleet on a slower network paid.** A loop that mostly sleeps waits for 6 to 8% of its time even among idle cores, presumably for them to wake, and so now and then crosses the threshold. The guard counts the wait only while the loop is busy for 40% of its time.

| 8 hosts, `--round-trip-ms 2,5`, cool keys | no pacing | pacing | with the guard |
| --- | --- | --- | --- |
| at 200 | 18.6, 32 / 18.0, 32 / 19.1, 33 | 19.4, 34 / 18.6, 34 / 20.0, 35 | 18.8, 34 / 18.7, 33 / 18.8, 31 |
| at 500 | 18.8, 33 / 17.7, 31 / 18.5, 32 | 21.5, 37 / 20.6, 37 / 19.1, 36 | 19.2, 33 / 18.4, 32 / 18.6, 32 |
| at 200, on 3 cores | 17.0, 30 / 17.9, 32 / 18.0, 31 | 17.6, 34 / 20.8, 39 / 18.3, 33 | 16.8, 31 / 17.4, 31 / 17.4, 30 |

The guard was kept. It came after the trials on 56 machines, whose usual loop was busy for over 60%.

**The gauge stays.** We wanted to replace it, but it alone sees a full network, on which no loop waits. It also supplies the round trip. And it was already pacing the slowest hosts: the new rule mostly reaches the usual ones.

## Acknowledgements
We had believed that the bare acknowledgements come from the kernel's timer, on links that fall silent, so that only datagrams could save them. Their stacks (`perf record -e net:net_dev_queue --filter 'len<=66' -g`) showed otherwise.
The first read after an answer emptied the socket. That draws an acknowledgement if two segments have come together, or if the kernel has stopped expecting answers.

| 2,044 transactions on 16 hosts and four busy cores; one run each | sent by a read | on arrival | by the timer | segments less writes, for each |
| --- | --- | --- | --- | --- |
| before | 8,667 | 2,052 | 1,016 | 6.6 |
| **every read peeks** | 3,057 | 2,098 | 1,145 | 4.4 |
| and Reno, with eight segments for an acknowledgement | 971 | 2,527 | 1,172 | 3.7 |
| and Reno, with no limit | 784 | 3,311 | 1,256 | 4.1 |

The limit stays at four segments, since [one lost packet leaves a smaller window than eight](fewer-segments.md#tried-and-not-kept).

## Tried, and not kept
| | 12 hosts at 3,600, as above | daemons' µs | 8 hosts at 7,000 | 3 hosts at 5,000, the standard mix |
| --- | --- | --- | --- | --- |
| as it was | 21, 39 / 22, 38 / 21, 38 | 2,760 | 14, 28 / 16, 30 / 14, 27 | 7, 14 / 6, 11 / 6, 13 |
| a thread writes to links | 22, 39 / 22, 38 / 22, 39 | 3,120 | 13, 25 / 17, 32 / 15, 30 | 7, 14 / 6, 12 / 7, 13 |
| and to services | 22, 40 / 23, 40 / 22, 39 | 3,190 | 14, 27 / 15, 28 / 15, 32 | 7, 15 / 7, 15 / 6, 13 |
| turns 300 µs apart | 24, 42 / 24, 42 / 24, 42 | 2,350 | 16, 31 / 16, 31 / 16, 32 | 9, 18 / 8, 16 / 9, 17 |
| turns 1 ms apart | 31, 57 / 32, 57 / 30, 55 | 1,630 | 24, 45 / 23, 40 / 24, 45 | 18, 56 / 17, 46 / 17, 40 |

- **A thread for the writes.** The usual turn has two packets, and waking the thread costs about what they do. It took 13 to 25% more CPU, and the loop was 4 points less busy.
  Handing over only after a long turn costs nothing when idle, and still gained nothing on a starved machine: p99 was 145, 130 and 158 ms against 149, 138 and 133. Unlike [the courier](cpu.md#a-second-thread-for-local-writes), it never made the loop wait.
  We left encryption on the loop. It is part of the 8 to 11% in the first table, so it could not have changed the verdict.
- **Fewer, larger turns.** They save much CPU, since a turn costs about 60 µs before it does anything. But a transaction passes a daemon twenty times.
  Beside one starved machine of ten on 32 cores, a pause by the wait for a core took p99 from 134, 132 and 135 ms to 111, 85 and 97. It also took an idle fleet on two cores from a p50 of 5 ms to 9.
  A higher threshold kept that gain without the loss. But the real slow hosts' turns already take 4 to 9 ms, so no pause would apply to them, and on the usual ones it cost time.

## What stands in the way
A slow host that holds popular keys gets 1,200 calls a second, each from another peer, so they share no packet. Pacing takes only its replicas' messages, which the gauge had mostly thinned already.
Its loop spends three fifths of its time in the core, on the work of each message. Only less work for each call, or fewer calls, can keep such a host within its capacity.
