# A host comes back, and its backlog jams the fleet

> **Superseded** by [failover](failover.md), and that by [blockers](blockers.md).

## The problem
On 100 VMs, four hosts were killed for 3 s. Transactions that had nothing to do with them had a p99 of 977 ms, and the
fleet was normal only 6 s after the hosts had returned. That figure was suspicious: a retry could wait 1 s for a token.

We wrote a throw-away event model around the real hosts and stores: the standard mix with the driver's retries, 150
transactions a second and 30 services a host, 0.7 to 1.05 ms each way, fsyncs of 0.3 to 0.9 ms, and a price in processor
time for each turn. Figures are from it, one seed each, unless we say otherwise. *Others* are all transactions that
touched no failed host, so they include those that queued behind one that did. Their healthy p99 is 34 ms.

With 100 hosts, a busy one was lost for 3 s. Others' p99 in ms, by the second in which they were due:

| the host was | lost: second 1 | 2 | 3 | back: second 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| killed | 31 | 30 | 31 | 2,525 | 1,653 | 678 | 52 |
| paused | 133 | 31 | 30 | 2,496 | 1,616 | 747 | 66 |
| cut off | 115 | 30 | 30 | 181 | 33 | 32 | 30 |
| without power | 121 | 30 | 30 | collapse: a quarter of all never commit | | | |

So **the loss is cheap, and the return is not.** Every host had a crowd of retries for the lost one, and each that committed
gave its token to the next. They all wanted the same few hot locks, and held others while they queued. The jam spread, and
locks turned bystanders away. Their retries then stood in the same line for tokens as the crowd: after the kill, the 67
slow bystanders that had been turned away took 636 ms on average, 612 of them at `begin`.

## Options
| option | |
| --- | --- |
| a retry waits until its host answers a ping (reasoned) | releases the whole crowd at once; and a retry that would use another host waits for nothing |
| a backoff with no ceiling (reasoned) | every client must get it right, and several times the usual load still arrives at the return |
| the host that returns opens its own window slowly | no better: others' p99 72 ms instead of 38 |
| **an abort names the lost host, and retries wait in a lane for each cause** | below |

A *lane* is a queue of retries with tokens of its own. They come half as fast after each failure, down to one a second, so doomed tries cost almost nothing (850
aborts a second instead of 5,500), and use nobody else's tokens. What is left to choose is how fast a lane gathers speed. Each cell
is others' p99 in the second of the return, and the p99 of all that were due in the first second of the loss:

| growth for each commit | least rate | tokens for each answer of that host | 100 hosts, lost for 3 s | 8 hosts, for 2 s |
| --- | --- | --- | --- | --- |
| one lane, as before | | | collapse | 443; 2,759 |
| 1.1 | 1 | | 38; some run out of retries | |
| 1.25 | 1 | | 38; 7,588 | |
| 1.5 | 1 | | 45; 5,796 | 13; 5,306 |
| 2 | 1 | | 38; 5,216 | 13; 4,285 |
| 2 | 2 | | 63; 4,125 | 41; 3,329 |
| 2 | 4 | | 1,103; 4,469 | 389; 3,145 |
| 2 | 1 | 0.1 | 62; 4,099 | 293; 2,802 |
| 1.5 | 1 | 0.1 | | 173; 2,832 |
| 1.5 | 1 | 0.25 | 65; 4,094 | 654; 3,079 |
| 1.5 | 1 | 0.5 | 476; 4,167 | 1,132; 3,411 |

A rate for each host is too much in a large fleet and too little in a small one. The returning host's own answers scale with
what it is used to. So we took a growth of 1.5, a least rate of 1 a second, and an eighth of a token for each answer. It is a real trade: a backlog that goes faster hurts others more.

Those runs, and all below, had the older rules against [jams](lock-jams.md). With the rule that never aborts a waiter, an
eighth was too much. Others' p99 in the three seconds after the return, for four seeds:

| tokens for each answer | first seed | second | third | fourth | 8 hosts |
| --- | --- | --- | --- | --- | --- |
| an eighth | 300, 836, 504 | 171, 748, 413 | 396, 1,094, 916 | 172, 1,305, 429 | 80, 8, 7 |
| **a sixteenth** | 358, 52, 34 | 107, 35, 30 | 120, 37, 30 | 105, 41, 31 | 386, 10, 7 |

So the margin is thin, and it is thinner when hot locks are near their limit anyway. At 1 to 1.5 ms each way the healthy p99
was 70 ms, and the return still jams the fleet for seconds (bystanders: 882 ms with an eighth, 124 with a sixteenth).

**Left open, and [since cured](gridlock.md).** At 400 hosts with that rule and a sixteenth, a cut is harmless (bystanders 24 ms, others 51 at the return).
But after a loss of power the return jams the fleet: bystanders 118, 4,310 and 3,402 ms, and 1,128 of 480,000 had not
committed 4 s after the load. The older rules passed that run, as follows.

At full size, 400 hosts and 60,000 a second, the four hosts with the hottest keys were lost for 3 s, and all commit. The
same run of the old code had not ended when we stopped it, after twice as long.

| p99, ms | before | lost: second 1 | 2 | 3 | back: second 1 | 2 | 3 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| without power: bystanders, as `amalgam bench` counts them | 37 | 23 | 23 | 25 | 22 | 23 | 24 |
| others | 37 | 166 | 112 | 64 | 60 | 36 | 34 |
| cut off: bystanders | 37 | 22 | 23 | 25 | 22 | 23 | 23 |
| others | 37 | 192 | 107 | 78 | 82 | 37 | 35 |

*Bystanders* are the others that did not queue behind such a one either. They look better than in health because a fifth of all transactions, those on hot keys, then count as held up. So
the row of the others is the one to watch.

**The slowest definite answer** after a silent cut was 1.24 s, which is a second's wait for a token and then a try that
found the host silent. A retry now waits half a second at most. In six alternating runs of
`amalgam takeover --hosts 8 --only cut` on a busy machine, it fell from 1.16 to 1.44 s to 0.57 to 0.75 s. In the model an
owner *on* the host that is cut off can still wait longer: 2 s among 400 hosts, presumably as its pings are rationed, or
until the cut ends if it wants a lock that is in doubt.

## What could go
We took each older rule out in turn, with 100 hosts and a loss of power.

| without | others' p99 in the first second, ms | |
| --- | --- | --- |
| nothing | about 110 | |
| [haste](stalls.md#haste) | 844 | stays |
| tokens | the run did not end in time | stay |
| the common lane's slowing down | 112 | stays: it is now every lane's rule, and was meant for 1,000 quiet hosts, which we did not run |

## The backlog after a rush
The same happens without a fault. 8 hosts were offered 8,800 a second for 4 s, about 1.5 times what their hot keys allow.
The p99 of the transactions due in each of the four seconds after it:

| | p99, ms | never commit, of 50,000 |
| --- | --- | --- |
| one lane | 6,553, 4,948, 3,712, 2,889 | 0 |
| each refusal by a lock costs four tokens | 4,707, 3,651, 2,820 | 0 |
| who is refused a token goes to a lane of its own, with a growth of 1.25 | 5,304, 247, 25, 21 | 1,417 |
| **the same with 1.5** | 3,739, 195, 344, 288 | 0 |
| the same with 2 | 4,366, 628, 1,327, 1,283 | 2 |

## Wrong guesses
- That doomed retries did their harm while the host was away, by taking hot locks. A call to a host that is down fails
  at once, and others' p99 was as low as ever.
- That a lost guardian or witness would show. Neither did.
