# When to search

> [A grace before the searches of hot keys](searching-less.md) was tried later, and taken out again.

Figures are from `amalgam sim-deadlock` (`flow`, `stress`, `cycles`, `jam`, `ring`), seed 1. [Finding cycles](deadlock-search.md) explains
searches, sweeps and letters.

## The problem
Every wait of 2 ms, and every hand-over, started a search. With round trips of 2 to 3 ms that is nearly every wait on a hot
key, so the detector's packets came just when the network had none to spare. And a search that found no budget was dropped:
while long chains formed, short cycles waited for a sweep, 388 to 552 ms at p99 in the audit.

## Options
| | trouble |
| --- | --- |
| report waits later, say at 20 ms (reasoned) | every real cycle stops its hot keys for that long |
| skip a waiter that holds nothing (reasoned) | only its root knows, and asking is the cost that we want to save |
| **skip a holder whose commit this host has heard of** | it covers only the second half of a hold |
| **search at once only where the older waits for the younger** | the wait that closes a cycle may be another, so it must be repeated |
| **search from the rest once the lock has stood for six round trips** | needs a measure of the round trip |

We built the last three together (`suspects.rs`), and did not measure them apart. Ages cannot rise all the way round a
cycle, and on a hot key most wait for somebody older. A search without budget is now put off, and one that has asked 24
questions goes on only with budget to spare. A queue that has stood for 3 s starts a sweep half as often.

| | before | now |
| --- | --- | --- |
| hot keys on 100 hosts, 1 to 1.5 ms each way: messages a transaction | 0.79 | **0.12** |
| its transactions' p99 and worst, with 2 or 3 real cycles | 30, 110 ms | 27, 99 ms |
| the same at 0.25 ms: messages | 0.05 | 0.00 |
| cycles amid 20,000 waits: p50, p99, worst | 7.1, 11.2, 481 ms | 7.4, 25, 81 ms |
| cycles while 3,000 waits of random ages form on 8 hosts: p99, worst | 199, 402 ms | 137, 177 ms |
| with 5% lost and a silent host: p99, worst | **371, 612 ms** | 709, 1,000 ms |
| 20,000 waits that stand for 20 s: messages, letters | 390,000, 3.4 million | 299,000, 2.0 million |
| jams of 300, 1,000 and 2,000 clear in | 0.22, 2.8, 10.4 s | 0.24, 2.6, 11.6 s |

The audit's `convoys_and_chains` had p99s of 696 and 460 ms before. Now it had 46 ms in the one run that the machine did not
stall, and 180, 250 and 600 ms in three with stalls of about 70 ms; those three also had false aborts, where that could be
traced while commits took hundreds of milliseconds. Load averages were 90 to 200. It needs a quiet machine.

## Wrong guesses
- *The order of age would protect short cycles from chains.* Only from chains that formed in that order. With random ages it
  made the p99 worse, 304 ms, until long searches were made to yield.
- *Stepping towards each sample gives the median round trip.* A round's late answers come last, one after the other, and
  raised it just when lost questions were due again: a ring of 1,000 at 5% of loss took 1.9 to 3.3 s in ten seeds, against
  2.0 to 2.7. We blamed marks, repeats and the rarer sweeps first. Without overtaken answers it takes 1.7 to 2.5 s.
- *Lesser searches should also yield when messages run low.* One jam of 2,000 in three then took 77 s and 10,965 victims, and
  we did not find out why. Without that rule, eight seeds took 10.8 to 12.3 s.

## Cycles through the middle of a queue
The audit's `buried_cycles` still took 450 ms at p99, on a quiet machine too. A transaction waits at two locks at once, and somebody behind it in one
queue holds the other. A quick search is shown a queue's holders, its head and the five nearest waiters, so with more in between only a sweep found it.

| option | |
| --- | --- |
| show the whole queue (reasoned) | each waiter asks about all who are ahead, so a convoy costs the square of its length |
| sweep sooner (reasoned) | every convoy pays, and it is still a period late |
| a long wait tells its transaction's other queues, which then always show it (reasoned) | finds every such cycle, but costs two letters for each long wait, and a new message |
| **a question names the search's origin, and a queue shows that wherever it stands** | no message more |

| `amalgam sim-deadlock stress`, `flow`, `cycles` | before | now |
| --- | --- | --- |
| cycles of 2 to 4, with up to 100 in between: p50, worst | 83, 349 ms | **6.3, 7.5 ms** |
| the audit's `buried_cycles`, p99 in three alternating runs | 185, 455, 452 ms | **36, 36, 35 ms** |
| hot keys, 1 to 1.5 ms each way: messages a transaction | 0.12 | 0.12 |
| 1,000 cycles amid 20,000 waits: p99, messages | 25 ms, 388,000 | 25 ms, 390,000 |
| cycles while 3,000 waits form: p99, worst | 137, 177 ms | 163, 178 ms |

That finds the cycle from the buried transaction's other wait, which is searched for its first 124 ms if it is for somebody younger. A cycle that
closes later than that, or has two buried members, is still left to a sweep.

In the same change the budget became two token buckets, like those that pings and retries use. It now earns by the microsecond, which may be what moved the last row.
