# The commit without proofs

With [`machines_are_never_rolled_back`](never-rolled-back.md), a transaction of the standard mix costs 19 to 20 TCP segments in place of 56 to 62, and a third less CPU. [The manual](../docs/commit.md#without-proofs) has the protocol.
**By itself it does not reach the speed of `7223469`,** the last build that voted from memory. What is left is CPU, and not packets.

## The problem
A hot lock was held for three and a half round trips and a force, so any noise took the hottest keys past their limit. Two thirds of all packets were proofs, which guard against a machine that is reverted with its memory.
A study of the rules found that none of them is spare under that fault. FoundationDB, CockroachDB and etcd do not bear it at all, and many sites can rule it out.

As an unsafe ablation on twelve virtual machines, dropping the proofs of returns took 55 segments to 35. Dropping the root's records too took them to 20, and p99 from 1.4 to 8.5 s to 69 to 613 ms. No other lever came close.

## Why it is safe
**A return that nobody has witnessed is like one whose witnesses have all lost power.** The protocol already bears that: the birth host logs the redo, and the voter keeps its stores closed until it has fenced its earlier terms at every birth group.
That covers lost votes, the read locks of votes, lost news, forgetting, backups' cuts and a standby's import. So the mode has no recovery of its own. It only makes a new run take its witnesses' memory for lost.

A proof shows one thing more: that its host still led its group. A host that was paused or cut off may now answer after its guardians have begun a new term.

| who acts in its place | what could go wrong | what prevents it |
| --- | --- | --- |
| A standby | The host answers from data that has been overwritten | A branch that has called such a service keeps all its proofs |
| Guardians, for transactions born there | They say "aborted", and other hosts free locks | That makes news. A commit needs a force, and a reader's end and `confirm` keep their proofs |
| Guardians, for its stores | Nothing: they never run a store | |
| Guardians, for a backup | The cut lacks a vote | The birth host's cut has the redo, or lacks the commit too. A message from a host that is not armed spoils the cut |
| A replacement | The old machine answers from old data | The word says that it is off, and `fleet replace` asks for that again |

Even if that last word is false, nothing of the old machine commits or is confirmed, since its successor has fenced it. Plain servers are not fenced, so votes that answer Prepare keep their proofs. The old machine can still show an owner a stale reply.

Ids stay unique, since a term is forced before it is used, and only a rollback repeats a sequence within one.

## The choices
| question | chosen | instead of |
| --- | --- | --- |
| Where the log says it | A flag in the record that names the witnesses. That already comes before the first vote from memory, and goes when the host is idle or stops | A record of its own, with a second life cycle |
| How a caller without the word is spared an unproved return | Each call says whether it waives the proof, and a branch waives only if all its callers have. A daemon of 0.3.0 never does | The caller checks each return. A switch under load would then abort transactions, or the callee would have to remember each return, to force it on request |
| Which new terms need the fence | Those of a new run. A run that lives on proposes its own records again, so it has lost nothing | Every term. Each election and each move of a guardian would close the stores until all groups had answered. That is just when some group may be down |
| The force of an abort | Skipped. It only kept a rollback from turning the abort into a commit | Keeping it, which holds locks for a round trip and an fsync |
| A second call to a volatile store, a late call, the first Prepare, a refusal, an early id | No proof | |
| A root that has no stores | It too first forces the flag, so that one rule serves all, and guardians can report it | Going by the map alone, which would spare one force after 10 s without work |
| Mixed releases | Nothing is skipped until the fleet has finalized protocol 12. A daemon of 0.3.0 would ignore the flag, and trust its witnesses | |

To take the word back, a host names its witnesses again without the flag. That record follows all that was not proved, so no other step is needed.
A snapshot from before that moment must never be restored, since its daemon would go on skipping proofs for its own owners.

## What it gains
Counted in the simulator: `amalgam sim-load --hosts 40 --services 30 --rate 6000 --seconds 3 --seed 811`, with six replicas.

| for each transaction | with proofs | without |
| --- | --- | --- |
| packets | 43.9 | 15.1 |
| messages between replicas; words of witnesses | 21.2; 15.8 | 6.3; 0.02 |
| entries that are only proved | 4.7 | 0.006 |
| forces | 1 | 1 |
| p50, p99 in ms | 8.6, 25.0 | 6.5, 16.1 |

**That is the floor of this design.** The 3.8 calls and their returns take about 6.2 packets, the outcome 2.5, and the decision's force 6. Pings for admission, which has no proofs left to time, add 0.2.
A host's records of its votes cause no entry. They ride with the next decision of its own, or leave after 750 ms.

Real processes on 32 cores, in three alternating runs of release builds without LTO, with real fsync and TLS. Every history was checked. The hypervisor withheld 0 to 4% of the CPU. `7223469` has four replicas and no mirror.

| | | p99, ms | commits per core-second | segments |
| --- | --- | --- | --- | --- |
| 40 hosts of 30, 6,000 a second | with proofs | 7,128, 6,639, 4,351 | 154 to 176 | 56 to 62 |
| | **without** | 164, 43, 48 | 258 to 263 | 19 to 20 |
| | `7223469` | 11, 279, 7.3 | 400 to 418 | 16 |
| 12 hosts, 1,800, `--round-trip-ms 2,10` | with proofs | 4,061, 4,503, 4,206 | 133 to 136 | 46 to 48 |
| | **without** | 125, 817, 125 | 228 to 235 | 20 to 22 |
| | `7223469` | 65, 70, 64 | 365 to 367 | 16 to 17 |
| 8 hosts on 16 cores, 12,000 | with proofs | 3,789, 4,174, 5,874 | 343 to 473 | 13 to 19 |
| | **without** | 2,861, 2,606, 2,814 | 594 to 633 | 7 to 8 |
| | `7223469` | 16, 13, 14 | 976 to 1,029 | 9 |

These runs have none of this release's other savings. In the last row it sends fewer segments than `7223469` and still jams, for want of CPU.

## What it costs
**Every crash of a busy daemon now needs the fence,** where one daemon's crash used to need none. At 40 hosts and 6,000 a second, that took 12 to 41 ms in nine restarts, from the host's opening to the last answer.
The real price is the dependence: while any group lacks a majority, a host that has crashed keeps its stores closed. SIGTERM avoids that, as before.

A takeover costs no more. `amalgam takeover --hosts 12 --victims 1`, in the same three runs:

| ms | with proofs | without |
| --- | --- | --- |
| a birth host is killed: until its locks are free | 14, 12, 13 | 12, 12, 15 |
| until it commits again, once it is back | 212, 220, 228 | 212, 133, 192 |
| a birth host is paused: until its locks are free | 246, 234, 235 | 233, 232, 231 |

A store's commit rests on its birth host's group alone for longer, since no guardian of its own has it in memory. A host that has lost its majority goes on answering until its next force fails.
Fleets of three replicas need the word anyway, and so get all this too.

## How it was checked
The real code was the model. The simulator plays it under all its other faults, and switches the word under load in two seeds of five. Some seeds take the word back and then roll a machine back.
With the word on and a revert, 83 of 1,000 seeds fail, by lost updates, split outcomes and repeated ids. So the judges see what the proofs were for.
Stories hold each proof that stays, and catch five planted bugs. `chaos` and the audit play it on real processes.
One of the audit's scenarios was given the word by mistake, although it reverts machines. Its rules found a lost update at once.

An independent check then recorded 60,561 tries and 19,237 commits in 131 rounds of faults on real processes: with the word, without it, while it was switched, through an upgrade from 0.3.0, and with three replicas and one.
Nothing was lost, mixed or stale, and no victim was false. It met [a known needless veto](bugs/late-joining-call-clashes-with-an-earlier-one.md) with and without the word.
It also killed a voter right after 40 commits, and then removed their birth host, replaced or wiped the voter, restored a backup, or rescued the fleet. All 40 came back each time.
**Its machine was too busy to judge time.** Five of the audit's scenarios without proofs broke rules about time, one did not end, and one had too little work. In the two that were traced, the driver ran seconds late. The first six ran once more, unchanged, at a third of that load, and passed. The last has too little work with proofs too. All still need a run on idle cores.

## What we got wrong
- **That a replaced machine which wakes would show at once in the simulator.** The first 1,900 seeds were clean, since it usually hears of its successor before it answers. A later one showed its own owner a stale value. That is the word's bound, and the judge now excuses just that.
- **That a run which lives on never needs the fence.** Between taking the word back and forcing that, it gives proved votes under a record that still has the flag. A rollback could erase those, so that shortcut needs the word too.
- **That the packets were the whole gap to `7223469`.** Proofs were three fifths of it, in CPU.
