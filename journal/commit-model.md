# A model of the commit with one force

## The problem
The commit with proofs from memory was designed in parts, and each part had a throwaway randomized model. One had leading again without a
restart and bounded news. Another had gaps, the fence and custody. They had never run together, and between them they had over forty rules and
amendments, several only reasoned. Before building it we wanted to know what joining them breaks, and which rules can go.

An exhaustive model was out of reach: the races need two or three hosts, four replicas each, a rollback and a loss of memory, over some
fifty steps. So `dev/models/src/one_force` plays random seeds, about 3,400 a second on one core. It proves nothing. What it can show is that
its judges notice when a rule is missing, and how rare the rarest such failure is.

## Method
- Each seed draws a fleet of two to four hosts, a workload and a few faults. Three in four are then *aimed* at one kind of race.
- A rollback restores a ward with its owners, handlers and log, and may deliver its old packets again. One machine in each group may be
  rolled back or have an old copy. Crashes, cuts, pauses, failed elections and losses of power come in any number.
- The judges know only the final logs and what owners and handlers were shown. They check outcomes, durability, atomicity, strict
  serializability, that every view is fresh and no mix, and that every lock is freed in the end. Handlers on or below a host that was ever
  rolled back or copied are excused.
- Every rule is a switch. `counterexamples.rs` pins the first seed that fails without it, and that seed must pass with it.

## First version: the two designs joined
It had blank replicas, a `Gap` record written by the election, and laps in the news. Joining opened these holes. Each was found by
reading, and the first three were then confirmed by the model.

| hole | mend | without it |
| --- | --- | --- |
| The record that closes a gap is dropped, proposed again, and closes the *next* gap | It counts only in the term that wrote it | a lost commit, 3 in 30,000 seeds |
| A voter's report "all up to here is settled" releases the redo that a gap has lost | No report from a ledger with a gap | a lost commit, 5 in 1,104 |
| A deadlock victim's owner is told at once, and the root is rolled back and commits | Tell it after the force | a wrong outcome, 5 in 1,105 |
| A server that cannot undo was to get a second call only once the caller's record is proved. The call above that one may still be unproved | Such a server gets `Prepare`, and takes no call after it | on paper; the mend is modelled |

These could go: the readers' poll before a commit and the special case for one host (the fence covers both), shunning, stamps and serials
of branches, the ledger's stamps of calls, separate records for the mark, and the commit flag in an outcome.

It ran 3 million seeds, and **one failed**. I had also dropped the record of a local call, after 200,000 clean seeds and an argument that
seemed sound. A root that was rolled back used the proof of a local return from its erased history, and showed its owner a mix. So a clean
run of that size says little about a dropped rule, unless some scenario is aimed at it.

## Second version: the protocol that is built
It leaves elections alone. The ledger names *witnesses*, a guardian's restart is *masked* and does not end the term, and a gap closes by
evidence or by a fence. News is one row of dead ids for each birth host. Accounting uses hash chains. The draft needed these changes.

| the draft | what goes wrong | the mend |
| --- | --- | --- |
| A restarted guardian is unmasked after a poll of the other two | An append of the erased history reaches one of them after the poll. Then two forks are proved in one term, and a commit is lost | The poll is an entry that names the new incarnation. `Witnesses` follows it, since that record could be elected unforced |
| Appends go to a guardian, whichever run it is | A ward that was rolled back uses a guardian that has forgotten | Each append names an incarnation |
| No report "during a gap" | The ward has closed the gap in memory, reports, and loses power before the restored redo is forced | The gap lasts until its end is in the forced ledger |
| An idle ward forces "an entry" before it gives up its witnesses | The erased history may have written the same entry, and gone on. On paper only | The entry is a record of its own kind |

With those, **seeds 0 to 3 million all pass.** They hold 5.1 million commits, 12.4 million rollbacks of wards and 410,000 of guardians,
4.2 million terms led without a restart, 860,000 masks, 3.5 million gaps closed by evidence and 7.7 million by a fence, and 82,000 votes
restored from decisions. Removing any one of the 64 rules makes some seed fail, the rarest first at seed 94,002.

### Variants
| variant | gains | result |
| --- | --- | --- |
| No record for the calls of a root's first turn | 4 of 33 packets | **Fails.** A reader ends from memory, the root is rolled back, and its guardians lose power. The same id now writes, and that decision is elected from the ward's own disk. Two outcomes for one id in 5 of 6,656 aimed seeds; a lost commit, by the reader's late outcome, in 1 of 120,000 |
| The same, but a reader without a record forces its end | 4 packets, for an fsync on such readers | Passed 130,000 seeds, 50,000 of them aimed. Not kept in the model |
| A refusal needs no proof | one entry | **Fails:** root and callee are both rolled back, and the owner sees a mix, in 5 of 10,385 aimed seeds |
| Only a refusal from a host that is not open needs none | the same, after a restart | No failure in 60,000 seeds for calls, or in 60,000 for cancels. On paper both fail, and no scenario was aimed at them. Declaring the transaction dead costs as little |

The second version also passes without branch stamps, without the log's checksum in a ballot's id, without a root's entry for a local reply,
and with a guardian's term not on its disk before it acknowledges. The first version needed the last of those.

## Six replicas
Six replicas let a group open by itself after a power loss, but proofs by any four of them cost 45% more packets. The idea was to take proofs only from a fixed four,
the *witnesses*, and to let any four of the six force and elect. Seeds from 6,000,000,000 on have six. **The idea fails as it stands.**

| variant | what goes wrong | failing seeds |
| --- | --- | --- |
| Any four force and elect | The ward, one other witness and the last two guardians go on. The ward is rolled back, and the two witnesses that missed all this still give it proofs. Owners see stale values, and commits are lost | 5 in 6,144 |
| A quorum with the ward has three witnesses, and one without it may have two | An old copy gets proofs from a witness that missed the election and one that was rolled back. Four replicas bear that | 1 in 60,000 |
| Any three replicas prove, or close a gap | Lost commits | 5 in 1,784; 5 in 1,149 |
| **Every quorum has three witnesses** | Two witnesses that are down stall the group, as two of four replicas do | none in a million |

That price cannot be avoided with proofs by three. A proof and a quorum must share two replicas, since one may have been rolled back. A fence does not help: the owners on a machine that was rolled back have forgotten its news.

The second row took five tries, after 1.3 million clean seeds. An old copy in the model heard its successor's news, and kept the locks that its readers needed. We went on only because the race was plain on paper.
The million clean seeds ran before the last three of those changes to that one aim, and 60,000 after them.

## What went wrong on the way
- **Broad seeds alone are weak.** With the first scenarios, 25 of the rules could be removed unnoticed for 15,000 seeds. Ten aborts for two
  commits showed why: a system that is always failing reaches no deep state. Each aim in `aims.rs` was written from the story of one race.
  For the first variant above, three runs of 40,000 to 72,000 seeds were clean before its aim was right.
- **The model raised three false alarms.** Two writes to different keys could make the same value. A commit that only
  shared a reused id was taken for the reader's own transaction, which made me report a rule as needed for the wrong reason. The first
  correction of that then took an owner's own write for another's. An owner's own writes are now those of the calls that it has made.

## Not modelled
Elections are one step, and guardians are machines of their own. A leading guardian's poll, before it answers a fence, is taken to be exact.
News travels whole, not as changes. There are no bad disks, changes of members, checkpoints, calls during a `Prepare`, heirs,
vetoes, tokens or deadlines, and no volatile state that a restart may lose.

## What other models cover
Three exhaustive models were deleted when this one came, although it lacks chains, mixed kinds of vote and forgetting.
- `ballots` is back. Its nine rules were compared with `txn/ballots.rs` and `txn/branch/`, and only a name had changed.
- `forgetting` is new, and has the six rules by which a commit with a vote from memory may be forgotten. Each has a counter-example.
- `fence` and `era` stay deleted. They modelled trust, its withdrawal and eras, which the product no longer has.
