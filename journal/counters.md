# Counters whose adds do not wait for each other

## The problem
An update holds its key's exclusive lock until its commit is on a majority of disks. So one key takes one commit for each such delay, whatever the machine: 130 to 1,000 a second.
The stock of a popular product is such a key, and it needs a floor, which a blind atomic add cannot keep.

## The design
It is O'Neil's escrow method, with a third lock mode.

- **A counter is an ordinary value**, an `i64` in decimal. The freight example kept its stock that way already, so nothing is migrated, and `get`, `put` and `delete` need no special case.
- **The test.** Each transaction's adds to a counter come down to a sum, the lowest and highest that this sum has been, and a range for the counter before its first add.
  An add is accepted at once if all pending ranges hold, its own too, when every other transaction does its worst. That takes two sums and two ordered sets of bounds. An overflow is one more bound.
  The extremes are used and not the sum, because after a crash only a transaction's first calls may commit.
- **Locks.** Adders share a lock, as readers do, and the two exclude each other. Who needs both gets the exclusive lock. In a queue all adders share one turn.
- **The detector** has one more flag in a claim, and one more chain in its graph, which is built only for a queue with a waiting adder.

## Near a bound
There the answer depends on transactions that have not ended, so an add must wait. Only the last of these was built.

| option | verdict, by reasoning |
| --- | --- |
| refuse at once | a wrong "sold out" whenever a buyer backs out |
| take the exclusive lock, and decide exactly | once the last item is promised, every further buyer is refused one at a time |
| wait as a reader, and upgrade if there is room after all | one buyer backs out, all waiters find room together, and all upgrade: a deadlock for all but one |
| **wait as a reader, give that lock back if there is room, and ask as an adder** | refusals share a lock, and nobody upgrades |

A lock may be given back because the transaction has learned nothing from it yet. The same goes for an adder that gets its lock and finds that others have used up the room. In each round somebody gets an answer.
One add could lose every round, so after four changes it takes the exclusive lock.

## Recovery
A checkpoint copies values while they change, and relies on redo being safe to apply twice. A delta is not.

| option | verdict, by reasoning |
| --- | --- |
| log the new value at each commit | a second record for each add, and it is not forced with the decision |
| copy a counter as it was at the checkpoint's base | needs every committed add since the oldest undecided record, in memory |
| let a checkpoint wait until the counter has no adders | a busy one never has none |
| **copy the committed value, and name the transactions whose adds it lacks** | 20 bytes for each pending adder, and nothing for other keys |

Replay keeps an add back until something gives its counter a value. That list must fit one record, hence the limit of 8,192 adders. A checkpoint that is resumed skips keys that have redo, and an add must not count as that.
The new entries have a key length that no key can have. So old records open unchanged, and an older SDK refuses the new ones and does not misread them.

## Checking
A property test runs five transactions through adds, reads, writes, checkpoints in several steps and crashes. It replays each commit alone and compares the answers, and recovers a copy after every step. It passed 5,000 cases,
and fails with each of the planted bugs `add-ignores-other-bounds` and `chunk-forgets-adders`. The detector's races with adders fail with `adder-counts-as-reader`.

A bump returns nothing, so the history checker cannot chain versions. It bounds each read by the clock, and tries all subsets of up to 8 concurrent commits. On a very busy counter only the bounds, the floor and the exact final sum are checked.
`chaos --counters` passed with 56 faults and 17,364 commits. `sim-load --bumps` plays counters, but the simulator's judged runs do not.

## Measurements
All hosts and the driver shared 6 cores of a machine whose load was 50 to 70, in a development build, with the default settings. So these compare the two kinds of update, and are no benchmark. Every history passed the checker.

| the standard mix: 4 hosts, 800 a second, 150 updates a second of the hottest key; alternating runs | p50, ms | p99, ms | aborted tries |
| --- | --- | --- | --- |
| adds | 44, 16, 25 | 6,480, 4,410, 6,020 | 1,500, 1,097, 1,363 |
| bumps | 12, 14, 25 | 40, 39, 84 | 6, 4, 12 |

| one key, 8 hosts, 5 s of load | committed | p50, ms | p99, ms |
| --- | --- | --- | --- |
| adds, 1,000 a second | 1,401 and 1,518 of 5,037, in 12 s | 3,817, 4,686 | 7,219, 7,183 |
| bumps with a floor, 10,000 a second | all 49,600, in 5 to 14 s | 21, 62, 57, 37, 27 | 79, 11,227, 3,454, 2,737, 1,105 |

The aim of 10,000 a second with a p99 under 50 ms was not shown, and needs a quiet machine.

In a sale of 1,000 items to 10,000 buyers within a second, exactly 1,000 were sold in each of four runs, and no try ended in a deadlock or overload. But the p99 of other keys rose from 18 to 60 ms to 1.1 to 2.0 s, where the aim is twice at most.
In the run that was taken apart, no call took over 43 ms. The time was spent waiting for `Begin`, which admission holds back when processors are short.

Later, `scripts/hot-counters` ran a release build without LTO, with eight hosts and the driver on six cores, while the rest of the machine was overloaded. Every history passed.

| load | result |
| --- | --- |
| one counter with a floor, 10,000 a second | p99 of 19.5 and 20.2 ms. A third run committed 7,912 a second, with a p99 of 4.2 s |
| 20,000 a second | 6,129 a second, with a p99 of 14 s |
| the sale, in one second, twice | exactly 1,000 sold. Other keys' p99 went from 10.5 to 79 ms, and from 8.5 to 49 ms |
| the sale, in five seconds | exactly 1,000 sold. Other keys' p99 went from 8.6 to 81 ms |

In all of these the p99 of a call was 22 ms at most, and the long tails were again in `Begin`. So the counter is not the limit, and nothing in the store was changed for it.
