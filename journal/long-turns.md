# Where a transaction waits when the fleet is busy

With `machines_are_never_rolled_back`, eight hosts are held back by the daemon's one thread, and forty by the disk that they share. Two changes to the pace of forces were tried, and neither was kept.

## The problem
With that setting a transaction takes about as few packets as in `7223469`, and 1.2 to 1.5 times its CPU. Yet eight hosts jam at 12,000 a second, where that build has a p99 of 14 ms.
Forty hosts at 6,000 have a p99 of 30 to 46 ms, against 8. So we looked for a wait that is not CPU.

All runs are `amalgam bench` for 3 s on an idle machine of 32 cores, built without LTO or a profile, and with the setting. Eight hosts run on 16 of the cores. A row with one figure is a single run.
*Commit* is the median time from an owner's request to commit until its answer.

## Eight hosts: the daemon's thread
| at 12,000 a second | p50, ms | p99, ms |
| --- | --- | --- |
| `7223469` | 6.5 | 14 |
| this build | 245 | 6,268 |
| `--hottest-rate 5` | 82 | 4,246 |
| `--replicas 4` | 1,341 | 7,710 |
| `--data /dev/shm` | 315 | 5,798 |
| all 32 cores | 77 | 5,796 |

So neither hot keys, the disk nor a lack of cores explains the jam. On 32 cores the daemons' threads never waited for a core, and each was busy for all of its time.

| at 9,000 a second | `7223469` | this build |
| --- | --- | --- |
| p50 and p99, ms | 4.8, 10 | 19, 183 |
| commit, ms | 1.8 | 5.9 |
| share of a core that the loop's thread takes | 87% | 95% |
| times that it sleeps, for each transaction | 1.4 | 0.4 |
| of a daemon's samples: in the kernel | 51%, at 12,000 | 34% |
| handling inputs (`Host::handle`) | 18% | 37% |
| of that, applying entries (`Store::apply`) | 4.9% | 13% |
| of that, a service's reply (`Branch::handle_reply`) | 0.8% | 4.5% |

The shares of samples are from runs with `--hottest-rate 5`.

**The two threads look about equally busy, and that misled us.** A turn has a fixed cost, mostly system calls, which is shared by more messages as the load grows. So a thread is nearly always busy long before it is full.
What cannot be shared is the work for each message, and that has doubled. If it takes a share *s* of the thread, a turn lasts its fixed cost divided by 1 − *s*.

A turn here took 340 µs on average, and the one that a message meets took 600 to 800. A message waits for the rest of that turn, and then for its own. By our count a transaction passes a daemon nearly twenty times in a row, which would explain its median. We did not trace single transactions.

Six replicas are a large part of it. In three alternating runs, with the first trial below, `--replicas 4` took p50 from 13, 19 and 20 ms to 9.3, 12 and 13, and p99 from 37, 100 and 122 to 25, 34 and 38.
Paced links are no part of it: without them p50 was 22 ms, and p99 360.

## Forty hosts: the shared disk
| 40 hosts of 30, 6,000 a second | p50, ms | p99, ms | commit, ms | forces a second on each host |
| --- | --- | --- | --- | --- |
| `7223469` | 3.8 | 8 | 1.9 | 356 |
| this build | 11 | 34 | 6.9 | 253 |
| `--hottest-rate 5` | 12 | 22 | 8.3 | 225 |
| `--replicas 4` | 11 | 39 | 6.8 | 242 |
| **`--data /dev/shm`** | 5.4 | 12 | 1.8 | 492 |

Here a turn takes only 120 µs. With [the mirror](mirror-cost.md), 253 forces on each host are 20,000 durable writes a second, which is [all that this disk finishes](commit-roofline.md#the-core-that-finishes-the-writes).
Without that limit, most of the gap is gone. A host with a disk of its own would ask it for about 1,000 a second.
The rows come from two machines. On the first, this build's one run with the standard mix jammed, with a p99 of 6 s. The hypervisor withheld CPU during that group of runs.

## Trials
### The daemon's turns do not count as the disk's time
A busy daemon sees the end of a force late. [The pace](force-path.md#a-pace-that-follows-the-disk) takes that for a queue at the disk, and grows to its most, 2.25 ms. That is why a busy host makes 470 forces a second, and not 1,100.
With the pace fixed at 250 µs, one run had a p99 of 73 ms against 183, so we built a cure: the ring reports the time that a write took *at least*.

The first form used that time throughout. But then one long turn makes a distant disk look quick, and stops the overlapping of forces. The second form uses it only for the usual time, and not for the best.

| three alternating runs each | p50, ms | p99, ms | commit, ms | forces a second |
| --- | --- | --- | --- | --- |
| 8 hosts at 9,000: before | 15, 21, 19 | 50, 237, 279 | 5.0, 6.1, 5.8 | 503, 468, 468 |
| first form | 13, 19, 20 | 37, 100, 122 | 4.3, 5.4, 5.6 | 790, 640, 623 |
| before, with other seeds | 17, 15, 16 | 82, 52, 65 | 5.4, 5.0, 5.2 | 480, 497, 485 |
| second form | 15, 17, 23 | 52, 69, 228 | 4.9, 5.2, 6.4 | 724, 717, 626 |
| 8 hosts at 4,500, without the setting: before | 12, 11, 10 | 31, 32, 26 | 3.5, 3.4, 3.2 | 571, 603, 625 |
| second form | 12, 11, 11 | 32, 28, 27 | 3.3, 3.1, 3.2 | 823, 888, 847 |
| 40 hosts: before | 11, 12, 11 | 30, 36, 32 | 7.2, 7.1, 6.5 | 248, 251, 268 |
| second form | 11, 11, 11 | 31, 29, 29 | 7.3, 6.4, 6.6 | 246, 271, 267 |

We believed the first three runs, and the next three did not bear them out. The likely reason is that starting a force costs the thread about 60 µs, so the added forces lengthen the turns by what they save.
**It makes 40% more forces for no gain that we can show,** and was dropped. [The patch](long-turns-pace.patch) has the second form.

### A longer pace on a crowded disk
The pace was six times the queueing, up to 8 ms, instead of three times, up to 2.25 ms. Both rows have the first form above.

| 40 hosts | p50, ms | p99, ms | forces a second |
| --- | --- | --- | --- |
| up to 2.25 ms | 9.6, 11, 12 | 31, 34, 40 | 284, 258, 253 |
| up to 8 ms | 9.6, 10, 10 | 25, 26, 27 | 188, 178, 184 |

That is a gain, but only for hosts that share a disk. The pace cannot tell a queue from a disk whose times merely scatter, and on such a disk it would add several milliseconds to each commit. We had none to try, so the pace stays.

## What is left to try
Only less work on the loop's thread can shorten its turns. No function has more than 4% of the samples by itself, apart from one lock in the kernel, which we take for wake-ups.
- **Guardians' ledgers on another thread.** Five of six applications of an entry are a guardian's, so about 11% of a daemon's samples, and no commit waits for them.
- The profile-guided build shortens the same turns. It was not part of these runs.

A thread for the writes to local sockets was [tried before, and lost](cpu.md#a-second-thread-for-local-writes).
