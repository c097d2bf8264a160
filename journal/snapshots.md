# Snapshots: one state of many stores, without locks

## The problem
A 41 s export of all stock failed 86 of 1,800 bookings, since a scan keeps its ranges locked until its transaction ends.
We wanted a read-only transaction that is strictly serializable with the rest, costs nothing while none is open, and needs no change to handlers.

Keeping old values is the easy half. The hard half is to agree on *which* commits are old. There is no global log or clock, and a store hears of a commit some time after it has happened.

## Finding the state
| option | verdict |
| --- | --- |
| Mark each store in turn | Shows half of a transfer |
| A shared lock on each whole store, held until all are marked | Right, and the least code. But the lock waits for the slowest open writer, and all new writers queue behind it. One transaction that is open for 5 s stops a store for 5 s, or with a patient lock keeps the snapshot out for ever. It also deadlocks with any writer that is between two stores |
| Backups' cut | Its markers spread through hosts, so every host must be armed, and one that restarts or is silent spoils it. At 400 hosts a report on two stores would depend on all. It cuts logs, so stores would still need to learn which of their open transactions were decided before it. Nor does it order commits that only a client connects |
| A commit number on every call, return and outcome | The usual answer, but the main job pays for ever, hosts must keep the number through restarts, and readers must still wait for or push each open writer |
| Stores exchange what they have seen, and close the set over conflicts | Wrong, see below |
| **Pause new writers, and ask the birth hosts about the others** | Chosen |

The losers were argued, not built. The wait for the slowest writer follows from the lock, and a test shows that the chosen design has none: it opens beside a writer that stays open.

**Why somebody must wait.** Our first plan stopped nobody. But let one transaction move a crate from store A to X, and a second from X to B, where X is not in the snapshot, or is PostgreSQL.
If A is marked before the first and B after the second, the crate shows twice. A and B share no transaction, so nothing that they know reveals it. The same goes for a client that begins the second once it hears of the first.
Only real time orders those two. Without clocks, the snapshot needs an instant at which it knows of every writer which side it is on, and a busy store has new ones in every round trip.

**The design.** Under two-phase locking, a transaction's place in the order is the instant at which it asks to commit: it has taken its last lock, and freed none. Its birth host knows that instant. So:

1. Each store names the transactions that hold or await a write lock, and makes all others wait before they take one. The set that can still ask to commit is now finite.
2. The owner asks their birth hosts which have not asked yet. It repeats that until a round finds no change, as in a double collect. One round is not enough: a host may say "working" of a transaction that then commits, and frees a lock for one whose host answers later.
3. The stores resume. Each waits for the ends of those that had asked, and applies their writes and adds to the snapshot's version. It needs no outcome from the owner, and no writer waits for this.

`AskOutcome` could not serve as the question. "Undecided" is also said of an unreachable host, and of a decision that a watching participant has already acted on.

**It is an ordinary transaction, with a mark.** That gives it the rest for nothing: proofs of returns against rollbacks, news when a store restarts, a deadline as its age, rights, and an end when its owner dies.
The question to a birth host is a call too, so its answer is proved. It is made in a second, short transaction: at first a long export failed with any host that had had a writer as it began.
Writes are refused by the rule for read-only callers.
A plan that takes a lock early stays "working" until those ahead of it are deciding, and passed writes reach the values only at their ends, so early locks needed no rule here.

**What it costs.** A pause ends by itself after 50 ms, and the snapshot then tries again with twice that. A rehearsal without a pause comes first, since a dead host or a first call's force would otherwise be found while writers wait.
A writer that has waited is spared by later pauses, so many snapshots cannot starve it. Two weaknesses remain:

- If long transactions of several hosts keep asking to commit in every round, the rounds go on until that thins out, and the pause with them. Birth hosts that held commits back would make it three rounds always, for another state in the coordinator.
- The stores must be known at the start. `snapshot` finds the ones that it lacks by running again.

**An heir** holds locks without having met the pause. It meets it when it writes, unless it first writes while it votes. That case ends the snapshot as `conflict`.
To give up at every checkpoint was simpler, but a loader that checkpoints all the time would then keep snapshots out.

## Keeping the values
| option | verdict |
| --- | --- |
| Shared leaves, copied on write | A pointer and a count on every access for ever, a copy of the index as a snapshot begins, and 4 KB for each changed key |
| **For each snapshot, a map of the keys that have changed since** | Chosen. A read merges it as it merges a transaction's own writes, so scans and large values needed no new code |

With no snapshot open, a call tests one bit, and an operation and an end each test that a map is empty. No message changes.

## Figures
`cargo bench --bench snapshot`: six hosts on 32 idle cores, each with a store of a million keys, and 1,000 bookings a second. Each booking calls three stores in turn, with skewed keys and no retry.
These are three runs of the dev profile, which is far slower than a release, from before the questions had a transaction of their own. No booking failed, and every export through handlers added up.

| beside | p50, ms | p99, ms | which took |
| --- | --- | --- | --- |
| nothing, just after the stores were filled | 5.4, 5.2, 5.4 | 11.7, 12.9, 11.9 | |
| exports through handlers, of all six stores at once | 7.8, 7.3, 7.9 | 12.7, 11.7, 12.9 | 1.5, 1.4, 1.5 s each |
| `amalgam store export` of all six | 6.4, 6.0, 6.0 | 11.4, 10.7, 10.4 | 11.7, 10.4, 10.6 s |
| snapshots that begin without a break, 100 a second | 8.1, 7.6, 7.7 | 13.1, 12.0, 12.5 | 10.2, 9.6, 9.7 ms to open |
| nothing, at the end | 5.2, 5.1, 5.1 | 8.5, 8.2, 8.0 | |

So an export raises p99 by 1.3 to 1.6 times, against the better baseline. On a machine that was so overloaded that bookings alone took seconds, one opening took 9 s.

## Checks
- `amalgam sim --snapshots` puts each snapshot into the graph of commits and real time. At least three in ten stores are left out of each, to order writers behind its back.
- `crates/cli/tests/sdk/snapshots` does the same from clients' records, on real daemons that are killed, paused, cut off and lose power, with a store that fails over.
- One of 400 fresh seeds said that a snapshot had seen what never committed. The trace showed that it had committed: its host crashed before the owner heard, and the store found it in the log. Only the snapshot read that key afterwards, so the judge knew no outcome.
  A snapshot's read now counts as hearing of the commit, as any other reader's does, and must agree with all who hear of it.
- An independent check found that as strict: the audit reads every cell of every host that is left, so a write that counts as committed and is not there still fails the seed. Only a removed host's cells lack that.
  With early locks, the judge caught `snapshot-is-stale` in the fourth seed and `snapshot-pauses-nobody` in the ninth. Without them it caught neither in half a minute of processor time, and it has not caught `snapshot-asks-once`.
