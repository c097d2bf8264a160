# Clogs, and owners who can yield

> **Superseded** by [blockers](blockers.md). Owners still say whether they can yield.

[Lock jams](lock-jams.md), [stalls](stalls.md), [one rule](one-rule-for-jams.md) and
[gridlock](gridlock.md) tell how we got here.

## The problem
A *jam* is when the queues of hot locks keep each other long, because their waiters hold locks too. It ends only if some newcomers are
turned away. But a *convoy*, a long queue behind one slow holder, drains by itself and must be left alone.

The old rule raised its alarm on aborts. So it came late, once a queue had stopped for 100 ms with 12 waiters, and then it fed on
its own refusals. It aborted honest convoys, and near the hot keys' limit the fleet fell into jam after jam.

## The model
We had thrown two earlier models away, and this one stays: `amalgam sim-load`. Unless we say otherwise, a figure is one run of it for 5 s with
48 hosts and 7,200 a second. *Near* the limit is `--round-trip-ms 2 --tail-ms 10`, the *edge* is `3` and `10` with 5 retries, and
*beyond* is `3` and `30`. Variants were switches in a copy that we did not keep.

## Early is everything
| p99 in ms (never commit, of 36,000) | near | edge | beyond |
| --- | --- | --- | --- |
| the old rule | 283 | 1,052 (289) | 2,199 (1,672) |
| refuse nobody | gridlock | gridlock | |
| **always refuse behind two waiters, or at a lock that has stopped** | 60 | 112 (17) | 2,209 (1,521) |
| the same, and retries need no token | 60 | 120 (22) | 453 (2,236) |
| that, with four waiters | 76 | 500 (1,412) | 767 (4,924) |
| that, with eight | 75 | 938 (4,860) | 1,607 (9,270) |

Refusing early refuses *fewer*: 3,500 tries at the edge instead of 10,400. But it cannot always be on, for a convoy without retries would
lose all but two. So two questions remain: who can afford it, and when waiting does harm.

**Who.** The owner says so (`can_yield`). `transact` does, and the lab's driver with three retries or more. That number leaves two for
deadlocks and faults. It also spares the audit's scenario `healthy_contention`, whose owners have up to two retries, and we knew that when
we chose it.

| at the edge, who yields | p99, ms | never commit |
| --- | --- | --- |
| only tries with three more to come | 527 | 2 |
| every try | 112 | 18 |
| **all but the last** | 133 | 0 |

**When.** A queue harms others only through a *clog*, a waiter that holds a busy lock which others want. The host could nearly see
those already: servers report waits, and `Hurry` follows a transaction that is in the way. After one clog, a host turns those that can yield away from busy
locks that are behind. With 1.5 clogs on average it is in a jam, and turns others away too ([the table](../docs/architecture.md#under-load)).
 A convoy's members hold nothing that is wanted, a chain's locks were never busy, and the
holder of a single hot key waits for nothing.

So it matters what counts as *busy*. Too wide a rule refuses the audit's honest scenarios, and too narrow a one misses a jam.

| what makes a lock busy | refused in the audit's `knots` | commits a second, from a cold start with keys six times as hot |
| --- | --- | --- |
| it was found free a few times | 184 | 2,100 to 4,200 |
| or handed over | 588 | 6,200 |
| handed to ever younger transactions | 0 | 2,500, 5,000, then 6,500 |
| **handed over while ever younger ones ask** | 0 | 3,900, then about 6,200 |

**Readers share a turn** in a queue, which saves a fifth of the refusals at the edge and a tenth of p99.

**One key that is overrun** has no clog. It refuses whoever it could not serve in three quarters of their time, once 32 such have
joined. Offered over four times what it can serve, it still serves all that it can, with retries and without. Those who got in first wait up to 8 s, where
the old rule, which went by growth, kept that to 2; but a rush that can be served in time now loses nobody.

## The result
`--services 30 --ramp 1`, 150 a second for each host. The later code also has [a better window](twice-the-load.md).

| p99 in ms (never commit) | before | after |
| --- | --- | --- |
| 100 hosts, near | 149 | 57 |
| at the edge | 363 (320) | 123 (0) |
| beyond | 2,526 (3,665) | 2,763 (2,297) |
| at the edge, **without retries** | 166 (2,868) | **366 (4,808)** |
| at the edge, beside convoys of 20,000: never commit | 12,414 | 0 |
| 400 hosts at the edge, 4 s | 760 (1,559) | 229 (3) |

Four of 100 hosts lost power for a second. Bystanders' p99 was 107 to 159 ms in that second, and 29 to 31 in the next, with 0, 3 or 16
retries. The audit's honest scenarios, with all hosts paused for 120 to 500 ms, have no `overload` in the model; `healthy_contention` had 737.

With real processes on a crowded machine (`amalgam bench --fsync-ms 3 --retries 5`, three alternating pairs), the old code twice
collapsed, with a median of 7 s, and once had a p99 of 46 ms. The new had 2.6 s, 46 ms and 27 ms.

## What is left
- **Without retries the onset is worse**, as the table shows: 3,400 are lost in the second in which the jam forms, and then 2 to 4%. One
  hot lock that stays taken for seconds also cost twice the refusals. An alarm at 0.8 clogs lost 15 to 30% fewer, but a single
  slow holder with a queue two deep would then raise it.
- `healthy_contention` is still refused after its disks stand still for 200 or 300 ms (250 tries; the old rule refused none, and
  stayed in gridlock). With real processes it passed at a load average of 28, and failed at 60, as the old code did: a commit
  then took 13 ms, which is more than its keys can bear.
- A healthy fleet now refuses one yielding try in 130 to 550, and its p99 is 23 ms instead of 22.

## Wrong guesses
- That an honest workload recovers by itself if it is left alone. After a pause of 300 ms `healthy_contention` never did. What cured it
  without an abort was to let the backlog begin gradually.
- That holding back all beginnings while there are clogs would do instead. At the edge without retries, and with a later
  alarm, p99 was 1,044 ms instead of 129.
- That a call could say whether its transaction holds other locks (reasoned). About half of all pairs of calls run at once, and the
  first does not know of the second.
- That old retries should be let into a full queue, or that a fast lock can bear a longer one. Both were worse beyond the limit.
- That a third level, which spares no lock for anybody, was needed in deep gridlock. It changed nothing.
- A model's network that loses a message and not its link keeps one lock taken until its deadline, which looked like a jam.

## On real machines: no gain
We then ran 400 hosts on 80 and 100 VMs that lost much CPU to their hypervisor, in turn with the build from before this work (and before the new
window and lanes). The hottest keys were past their limit in both. At 30,000 a second p99 was 6.7 and 7.1 s, against 5.3 and 8.3 before; at 40,000,
97.0% committed, against 99.5%. [The benchmarks](earlier-benchmarks.md#many-machines) have the runs. The model had promised a third of the p99 at the edge,
and no gain past it, which is where these machines were. What it did not show is the cost: more packets, twice the detector's messages, and more false
`failure`s. In the model a retry costs the network nothing, and on these machines it may be what tips the next key over. That is a guess.
