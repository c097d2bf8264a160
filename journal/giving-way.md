# In a jam, a line gives way to fresh work

This changes [lines](lines.md) and [the rule on stuck holders](stuck-holders.md). Both stand otherwise.

## The problem
On 56 machines the standard mix had up to three aborted tries for each commit, and transactions with only cool keys had a p99 of seconds.
We meant to cure that by turning nobody away twice. That made it far worse, and the cause was elsewhere.

The figures come from three places. Each is one run, unless it says otherwise.

| name | what it is |
| --- | --- |
| machines | 56 of three cores, at 8,400 a second for 13 s. Their noise changed from minute to minute, so compare only rows of one group |
| simulator | `amalgam sim-load --hosts 24 --services 10 --rate 3600 --seconds 8 --round-trip-ms 2.6 --tail-ms 4 --cpu-us 40 --steal 0-23:10/3,30 --linked`, which jams alike. Without hot keys its p99 is 118 ms. [Its switches](giving-way-switches.patch) apply to `a3792d7d` |
| model | [the locks alone](giving-way-model.patch), with one shared measure of CPU. It plays 56 hosts in a second, and 400 in a minute |

## The cause
A line invited ahead, so that its lock's queue always had a waiter. That serves one hot key best. But with dozens past their limit it did three kinds of harm:

1. Fresh work never found room. All of it was turned away, where only the excess had to be.
2. Each invited retry waited for a whole turn while it held its other locks. Four in ten hold another hot one, so more keys passed their limit.
3. Retries found the queues of their other hot locks full, and were turned away again.

Those tries filled the processors. Once a usual hold took 50 ms, every holder seemed stuck, and cool keys turned work away too.
That refusals are the cause shows in the simulator: the first change below touches nothing but the moment of an invitation, and saves a fifth of the CPU. On the machines, taking the whole detector away left the aborted tries as they were.

Cool keys have a second way to wait for seconds, which this design does not cure: [a host that cannot keep up holds all its owners back](bugs/swamped-host-sheds-cool-work-too.md). Which of the two struck in the first runs with a p99 of 10 s, we did not find out.

## The design
**A line gives way.** It invites one retry each time that its lock falls free, so the backlog gets the time that fresh work leaves. The invited has a place at that lock even if fresh work came first.
It does so while its newcomers are *wary*, and its users also meet queues at other locks. So a lone hot key is as before. Tries are wary while their birth host sees 30% of its fresh work refused, or 20% if its timers are late.

**A line says that it still stands.** A retry used to begin every 2.5 s, in case its invitation was lost, and was refused again. Now the lock names all in its line every 2 s, at one small message each.

**A holder is stuck after 100 ms,** and no longer after 50.

All of it is advice in fields that 0.4.0 ignores. Its SDKs' lines work as they did.

| machines | aborted tries a commit | p50, ms | p99 with only cool keys, ms | committed |
| --- | --- | --- | --- | --- |
| **first group.** Without hot keys that p99 was 194 | | | | |
| before | 1.40 | 174 | 538 | 96.5% |
| everything but giving way, and no pace for old retries | 2.43 | 2,640 | 4,760 | 82.6% |
| giving way; the oldest gets one turn in 32, and 16 readers come together | 0.97 | 124 | 585 | 98.9% |
| giving way always; one in 100, and 3 readers | 0.60 | 67 | 277 | 99.8% |
| **second group,** on slower machines: 197 | | | | |
| before | 2.66 | 529 | 3,998 | 81.4% |
| one in 32, and 16 readers | 1.41 | 233 | 556 | 91.5% |
| one in 100, and 3 readers | 1.22 | 185 | 491 | 94.2% |
| that, from 5% of refusals on, and at every lock | 1.50 | 246 | 710 | 89.4% |
| one in 100, 3 readers, and wary tries never pass a link's pacing | 1.68 | 291 | 5,289 | 86.7% |
| **third group:** 385 | | | | |
| before | 1.81 | 215 | 990 | 90.5% |
| **as chosen** | 0.73 | 93 | 411 | 99.9% |
| and the refusals of old retries also make tries wary | 0.72 | 92 | 470 | 99.9% |
| that, with `machines_are_never_rolled_back` | 0.31 | 34 | 235 | all |
| **fourth group,** two rounds. The worst machine lost 48 to 58% | | | | |
| as chosen | 0.89, 1.46 | 124, 241 | 847, 5,073 | 97.6, 88.5% |
| and old refusals count, stuck after 200 ms, blockers' roots told after 64 | 0.95, 1.01 | 154, 199 | 5,353, 2,236 | 97.3, 97.1% |

The first group's new builds had no rule on stuck holders, and neither group's had a pace for old retries. In their rows with one in 100, a retry also did not pass a link's pacing unless it had met a queue.
In the third group that made no difference, so we left it out.

| simulator, each change by itself | aborted tries a commit | p99 with only cool keys, ms | CPU, µs a transaction |
| --- | --- | --- | --- |
| before | 1.32 | 509 | 9,268 |
| only giving way, with one turn in 16 for the oldest | 0.66 | 267 | 7,458 |
| all changes, and no rule on stuck holders | 0.49 | 217 | 7,212 |
| … but no giving way | 1.09 | 1,080 | 9,576 |
| … but no place for the invited | 0.53 | 202 | 7,330 |
| … but no word that the line stands | 0.51 | 263 | 7,348 |
| … but holders are stuck after 50 ms | 0.72 | 297 | 7,737 |
| … but one turn in 4 for the oldest | 0.66 | 315 | 7,844 |
| … and 3 readers in place of 16 | 0.46 | 210 | 7,168 |
| **as chosen** | 0.46 | 194 | 6,969 |

With the other changes of 0.5.0 up to that hour, the last row was 0.38, 163 and 6,722. With 100 hosts, of which three paused for 0.9 s, the fleet recovered as before, with 0.22 refusals for 0.28.
With 18 hosts for 45 s, an early form took aborted tries from 0.81 to 0.47, and that p99 from 135 to 96 ms.

## What lost
In the model, hosts are 55% busy, and a transaction takes 23 ms. Giving way had 0.27 refusals a transaction there, 94% committed during the load, and cool keys had a p99 of 115 ms.

| in the model | refusals | committed during the load | p99 with only cool keys, ms |
| --- | --- | --- | --- |
| **a retry is never turned away again** | 0.65 | 48% | never |
| that, and it first waits for every hot lock that it has met | 0.65 | 51% | never |
| both, and lines give way | 0.60 | 52% | never |
| giving way, and only the wait for every hot lock | 0.22 | 94% | 112 |
| giving way, and a retry may be the second waiter at any lock | 0.34 | 85% | 493 |
| giving way, and a server knows whether a holder waits elsewhere | 0.30 | 95% | 107 |

A first try ends at its first refusal, so it has not met all its hot locks. If its retry may then join any queue, the queues keep each other long, as [they always have](lines.md#how-long-the-queue-may-be).
To wait for all known locks does halve second refusals, but they are only a sixth of all. It needs a round of messages for each lock, and we did not build it.

We also tried to delete two rules, and both had to stay:
- **Stuck holders.** 56 hosts did as well without the rule. But in the model 400 collapsed without it, even with no fault: 68% committed during the load, against 92%. With slow hosts and a stall, 50, 100, 150 and 250 ms gave 75, 80, 80 and 75%.
- **The pace of old retries at their birth host.** Lines that give way do not need it. But beside lines that invite ahead, as those of 0.4.0's SDKs do, its removal took the cool keys' p99 in the simulator from 509 to 2,072 ms. So an invitation says whether its line gives way.

Telling a blocker's root after 64 ms in place of 8 saved 5% of the refusals in the simulator. It would delay what a blocker does about a silent host, so we left it. One waiter at most for wary tries gained 3% for cool keys, and cost 4 to 8% more refusals.

## The cost
A lock that gives way stands idle while its retry travels. Near the limit, that is worse for the hottest key than the refusals are for the fleet: with the word on rollbacks, giving way always took the simulator's p99 from 184 to 470 ms. Hence the thresholds.
With 20% for all, `bench --hosts 12 --rate 1800 --round-trip-ms 2,10` on 32 idle cores had a p99 of 2.05, 2.14 and 2.04 s, against 1.76, 1.91 and 1.73. That is why it is 30% where timers are prompt. In the simulator this took 2,033 ms to 1,657, against 1,703 before; we did not time it again on real processes.
In the same three pairs of runs, one hot key, one hot key with plans, and a calm mix were unchanged.

In a jam the oldest gets one turn in 100, and no longer one in four, until it is 15 s older than the newcomers.

## What stands in the way
The goal was 0.3 aborted tries for each commit. The machines had 0.73, and 0.31 with the word on rollbacks. Six later runs, with other trials' switches, had 0.81 to 1.45.

- **The keys are past their limit.** In the run with 0.73, 18% of the transactions could not commit while the load lasted, and each of those must be turned away once. With those that merely found a queue full, locks refused 0.42 for each transaction. Only shorter holds can lower that, and the p99 of the whole mix, which stays at over ten seconds.
- **A wait in line still spends a try** after half of the timeout: 0.17 for each transaction during that load, and more as the backlog drained. Such a try never begins, keeps its place, and costs one local message. `transact` counts time and not tries, so its users see nothing of it. To wait longer would leave the retry less of its deadline.
- **One machine that loses over half of its CPU** took the p99 on cool keys to between 2.7 and 11 s in four of those six runs, and to seconds in three of the fourth group's four. [That bug is open](bugs/swamped-host-sheds-cool-work-too.md).
