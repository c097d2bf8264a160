# One rule for jams

> **Superseded** by [clogs](clogs.md), which changed what makes a host wary and who is turned away. The principle still stands:
> whoever already waits is never aborted for a jam.

## The problem
[Lock jams](lock-jams.md), [stalls](stalls.md) and [overload](overload.md) had left three trackers in the lock table, and a
special search that aborted the waiting holder of a stopped lock. If a cycle closed just behind that search, it was broken
as `overload`, against promise 3. The rules also aborted about one in a thousand on a healthy cluster.

No search can close that gap: the abort is decided on one host while the cycle closes on another. So we looked for a rule
that never aborts a waiter.

## The model
`dev/sim/examples/crowd` (at `3653cf5`; [since removed](gridlock.md)) ran the standard mix on real lock tables and detectors. Calls and
commits are only delays. It has no retry tokens, and no lack of CPU or bandwidth. A simulated second takes about two. Every figure is one
run of

```sh
cargo run --release --example crowd -- --hosts 400 --services 30 --rate 60000 ...
```

- **stall**: `--seconds 5 --fault pause@2s+500ms:4-7`. A message takes 1 to 1.5 ms, and a commit 4 to 6.
- **edge**: `--seconds 6 --ramp 2 --commit-us 6500`. No fault, but the hottest keys get about all that they can serve.

## What a jam is
We had taken it for a knot of cycles. The true graph showed chains 100 deep, with 10,000 waiters behind two or three small
knots. And once the hottest locks turned everybody away, it went on growing by 12,000 a second, at keys that get only 2 to
20 requests a second. The old trackers began to watch a lock when somebody found it taken, which is too late for those.
That is why refusals had seemed not to be enough.

## The options
"Known by magic" means that the model was told what no real server could know. In the first six rows the stall came at 0.5 s.
 Only the old rules (up to `ca7b574`) and the last row were built beyond the model.

| | aborted as `overload`: in the stall; in a healthy second | |
| --- | --- | --- |
| the old rules | 1,900; 60 to 90 | |
| the same, without aborting the holder | never recovers | |
| abort the holder, and refuse nobody | never recovers | the searches cannot finish in long queues |
| refuse at busy locks that were found taken | never recovers | |
| also refuse, at any stopped lock, whoever holds a hot one (known by magic) | 1,100; 60 to 80 | |
| the same, told by a mark that travels with the calls | 6,400; 0 | never recovers at the edge |
| count every request; a server grows wary when it sees an abort | 37,000; 0 | with the mark 23,000, which is not worth a field in four messages |
| **count every request; the host grows wary, and tells its servers** | 3,800; 0 | |

## What we chose
**Nobody joins the queue of a lock that is in demand and has fallen behind** (`sdk/locks/demand.rs`). How soon it counts as
behind depends on the host, which is *wary* if it has just seen an abort for failure or overload, and otherwise *calm*. A host sees thirty times as many aborts
as one of its servers, so the fleet is wary soon after a stall begins. Each part was then taken out.
In the runs of this table and the figures after it, the oldest waiter could pass the head of a queue, which we did not keep (see
below). Without that, the first row is 355, 32 for the stall and 598, 134 at the edge.

| p99 in ms, in the second of the trouble and the next | stall | edge |
| --- | --- | --- |
| **as chosen** | 441, 31 | 286, 74 |
| never wary | never recovers | never recovers |
| always wary; refuses 150 a second when healthy | 347, 30 | 63, 59 |
| wary, but not of a stop | never recovers | never recovers |
| wary, but not of a queue of three | 502, 269 | never recovers |
| nobody refused on a calm host | 441, 31 | never recovers |
| a calm host refuses sooner: 6 holds and 8 waiters, for 10 and 12 | 451, 31 | 98, 67 |
| first come, first served | 352, 33 | 347, 76 |
| the old rules | 325, 56 (at 0.5 s) | 153, 163 |

So the onset of a jam is worse than it was, which is the price of leaving a healthy cluster alone. After a stall of 3 s,
p99 is 59 ms in the first second and 39 in the next. When all 400 hosts stand still for 200 ms, nothing fails and nobody is
wary: p99 is 2.1 s, then 0.9. With 1.7 ms each way at the edge it commits everything, with a p99 of 0.55 to 1.8 s.

One more rule remains, for a key that is overrun from its first moment and so never seems in demand: a queue that moves and
still keeps growing turns newcomers away. It replaces the rule of deadlines.

## Who goes first
Healthy, commits of 4 to 6 ms; the worse of the second and third seconds. These are rough: readers who passed the head
were granted late.

| | p99 | p99.9 |
| --- | --- | --- |
| first come | 33.4 | 54.2 |
| **oldest first, behind the head** (as it was) | 33.4 | 54.8 |
| oldest first | 32.2 | 52.7 |
| and readers join the first waiting reader | 32.4 | 51.4 |
| whoever holds hot locks first | 32.3 | 50.9 |
| whoever holds or is asking for them, known by magic | 30.8 | 51.1 |

Most queues have one waiter, so there is little to choose. We built plain oldest first (`454bcfd`) and took it out
again: a burst of 300 in the detector's own tests then cleared in 1.2 s instead of under 0.4.
The time of holding matters far more: 2.5 ms more for a commit doubles p99. Handing a written lock on before its commit
would halve that time, but would show a value that may yet be aborted.

## One key, with real processes
8 hosts; 300 a second on other keys of the same server; a rush of 8 s; no retries. Single runs on a machine whose load
average was 40 to 100. What the key could serve changed with that load, so these do not show goodput as a share of the peak.

| offered | commits in each second of the rush | other keys' p99, worst second | the key's p99 in the second after |
| --- | --- | --- | --- |
| 1,200 | 694 to **895** | 24 ms | 12 ms |
| 2,200 | 925, 679, 652, 670, 310, 87, 127, 100 | 35 ms | 107 ms, and refusals for 3 s |
| 2,400 | 144 to 305 | 30 ms | 50 ms |
| 3,000 | 243 to 398 | 25 ms | 69 ms |
| 3,000, with 16 retries | 367 to 535 | 26 ms | 11 s: the retries go on for longer than the run |

Two runs at 1,200 on a disk in memory, slowed by 1 ms, fell to 35 and 63 a second with other keys at up to 56 ms. We do not
know why. Those who got in before the growth was noticed waited 0.2 to 8 s.

## Wrong guesses
- That a wary lock could let one or two wait behind a stopped holder. With two, it never recovered.
- That a server may forget demand after a quiet time. One that was paused for 3 s then let its whole backlog in.
- That a convoy which grows for a second is overrun. On a busy machine the audit's honest one gained ten, and lost a member.
- That a calm host should refuse only at keys with 64 recent visits. The edge then never recovered, and neither did the
  audit's `healthy_contention` once the machine had slowed its commits to 30 ms. A cluster that slow is over its keys'
  limit, and must still refuse some.
