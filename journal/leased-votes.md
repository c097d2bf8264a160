# Votes that rest on the lease

> Leases are gone since [the commit with one force](one-force.md).

**Sketched, measured and left out.** It saves 6 to 8 packets of 28 and about 8% of the CPU. It lost because a pause could then commit a
wrong answer. The code is commit `1e5bc2d` (`core/txn/unasked.rs`), where the variable `SKETCH` picks the parts. Its base is `de13989`.

## The problem
Since [calls are served under a lease](old-copies.md), a host nearly always holds one when it is asked to vote. If that counted as proof, no
witness would be asked and `witness.rs` could go. With nothing to ask after the last lock, votes could also leave before the question. On real
machines 30 packets a transaction is [the network's knee](../docs/benchmarks.md), so this was worth knowing.

## What we built
- **A leased vote.** A host that holds its lease when `Prepare` comes needs no other proof. Otherwise its group confirms it.
- **A second clock.** Each reply carries the host's clock. With `Prepare` the superior sends back an earlier reading, and how far its own clock
  has gone since. The lease counts only if it began after that reading, and still holds at the sum of the two. So a host whose clock stood still
  is found out with no clocks in step. A reading that is newer than the lease would hide the standstill, so the superior keeps two.
- **Votes that nobody asks for,** as upper bounds that are right only while nothing fails. A host that forces nothing votes in its reply. One that
  forces votes when that ends, or has its guardians acknowledge straight to the superior.

## What it gains
`amalgam sim --cost`, one seed. Times are p99 in ms, and packets are for hot keys at 1.5 ms.

| | `SKETCH` | even keys, 1.5 ms | hot, 1.5 ms | hot, 2.3 ms | packets |
| --- | --- | --- | --- | --- | --- |
| **witnesses** | 0 | 13.0 | 18.2 | 33.6 | 28.5 |
| a leased vote | 1 | 12.9 | 18.0 | 33.3 | 22.7 |
| the same, with the second clock | 33 | 12.9 | 17.9 | 32.3 | 23.3 |
| leased, and readers vote in their replies | 3 | 12.6 | 17.8 | 31.7 | 21.3 |
| and writers vote as their forces end | 7 | 12.2 | 17.3 | 30.2 | 20.6 |
| and a pressed writer's guardians acknowledge to its superior | 31 | 12.1 | 16.7 | 28.3 | 20.8 |
| and every writer's do | 15 | 11.6 | 15.7 | 27.0 | 23.1 |
| no clock: only writers with logged locks do that | 12 | 12.6 | 17.5 | 32.2 | 29.8 |

Real processes on 32 cores, in three alternating runs of 7 s, built without LTO (`scripts/measure 1 8 40`):

| | | p99, ms | commits per core-second | packets |
| --- | --- | --- | --- | --- |
| 8 hosts, 3,000/s | witnesses | 6.6, 7.3, 6.6 | 483, 451, 475 | 23.1 |
| | leased, with the second clock (33) | 6.1, 7.6, 6.2 | 520, 459, 511 | 20.3 |
| | unasked (31) | 6.3, 6.7, 6.1 | 517, 496, 530 | 17.8 |
| 40 hosts of 30 services, 6,000/s | witnesses | 16.7, 55¹, 16.0 | 324, 323, 314 | 28.1 |
| | 33 | 12.5, 22.7¹, 14.9 | 345, 334, 361 | 22.4 |
| | 31 | 13.1, 14.9, 7,828² | 352, 354, 286 | 19.7 |

¹ The hypervisor withheld 10% and 4% of the CPU. ² It jammed, and one transaction never committed. We did not find out why; the sketch copes with
no fault. Nothing was timed on many machines, where a packet costs more.

## Why it lost
**What remains is a pause.** Freeze a voter and its superior together, clocks and all, as one hypervisor does. Replace the voter, commit at its
successor, and wake both. Their clocks agree that no time has passed, and a stale read commits. The story
`nothing_stale_commits_even_if_the_clocks_of_both_hosts_stood_still` fails so with both clocks checked, and passes with witnesses. One clock that
leaps ahead, on the successor or a guardian, does the same (reasoned).

These would narrow it, and none closes it (all reasoned):

| | what still gets through |
| --- | --- |
| trust no superior in the voter's failure domain | two machines that are frozen for the same time |
| the successor tells the whole fleet | a superior that is frozen hears nothing. To wait for it makes a restart [depend on strangers](redo-rides-the-vote.md) |
| [eras](doomed-readers.md) in every vote | the stale read, which meets none of the successor's work. It is serializable, and breaks promise 5 |
| one chosen witness, with a lease only while that one is down | the witness and the voter frozen together. It saves half as much |

The reason is the same each time. A commit learns only from messages that are sent after the successor began, and here none comes from anybody
who knows. So it is witnesses or a clock.

Today a failed clock can mislead only a transaction that then aborts. We would not give that up for 8%. It would also have meant weakening a judge and
two stories, which refuse an old copy's vote from the moment that its successor opens.

**Unasked votes** add a price of their own. A branch is in doubt from its first reply, so when a birth host dies, all that it has begun holds its
locks until the takeover, and not just what had asked to commit. And a server that dies with a read lock would have to stay closed. Without a clock
they are open only to a third of the branches, and buy 4% of p99 with 1.3 packets.

## What we kept
The simulator now stops the clocks of paused machines, one or two at once, and excuses no commit for it.

## What we guessed wrong
- **That witnesses lengthen the tail.** They travel beside `Prepare`. Where packets cost no time, removing them moves p99 by 1%.
- **That the simulator would show the danger.** With hosts replaced far more often than usual (`SKETCH` plus 64), the plain lease failed 1 seed of 6,000,
  and with the second clock none. An old copy usually gives itself away first. The story took twenty lines, and fails every time.
