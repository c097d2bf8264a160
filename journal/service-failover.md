# Services that fail over

The code is `core/src/failover`, and its model is `dev/models/src/failover`. [Moving the records](moving-records.md) has an entry of its own.

## The problem
A dead host's services stay away until an operator replaces the host, although its guardians hold their records. A standby on another host should take over by itself.
The former host may be only paused, cut off or rolled back with its memory. Its log may also have a [gap](../docs/commit.md#after-a-power-loss), so that some committed redo is only at birth hosts.

## The options
Only the last was modelled. We rejected the others by reading the code.

| option | verdict |
| --- | --- |
| Replace the host automatically | It needs the authority's key online, and moves all of a host's services together |
| A replica group for each service | A transaction would need a vote for each service, and services would no longer share a log |
| A guardian logs "moved to S" in the dead host's log, and S asks for the outcome of each open transaction | Our first design, from when votes were forced. Today the log may lack a vote, so S would not know what to ask. Also, `replica/group/fork.rs` and `replica/writer.rs` rely on only the host writing records to its log |
| **A host claims the service from all other hosts that may run it, and imports the newest copy** | **Chosen.** Each host writes only its own log. A start, a failover, a planned move and a move back are one procedure |

## The rules
A service has a short list of *candidates*: the hosts that may run it. Each may have a *copy* of its records in its own log. A whole copy has a *number*, which grows with each move.
A candidate *yields* when it answers another's claim. Its *epoch* is its term and the count of its yields, and both are in its ledger.

Two candidates cannot both serve. Each asks the other only after its own claim has begun, and each answer ends the epoch in which the other had claimed.

The names in brackets are the model's 22 switches. Each has a counter-example when it is off.

| | rule | without it |
| --- | --- | --- |
| 1 | A host serves only in the epoch of its claim. So it claims again in each new term (`CloseInEachTerm`). Its returns are proved, as always (`ProveReturns`) | A host that was paused serves its old copy |
| 2 | A claim is named by its epoch, and answers repeat that name (`NameClaimsByEpoch`). No claim begins while a yield is unforced (`ClaimInAForcedEpoch`) | A rolled-back host uses a name twice, and believes an old answer |
| 3 | A claim needs an answer from the group of every other candidate (`AskEveryGroup`) | With a majority, two hosts serve |
| 4 | The candidate itself answers, or a guardian whose lead was confirmed after the claim came (`OnlyALeaderAnswers`). The answer has the term, and the number of the copy | The former host goes on serving |
| 5 | Before it answers, a candidate waits until nobody holds a lock in the service (`DrainWriters`, `DrainReaders`), ends its own claim (`YieldEndsOwnClaim`), and forces a `Yielded` record (`ForceTheYield`) | A commit is lost; a reader loses its lock; both racers win; a rollback reopens the service |
| 6 | The copy with the highest number is the *source* (`TakeTheNewestCopy`). If that is its own, the host recovers as after any restart, and serves | A service that moves back loses commits |
| 7 | Otherwise it fences the source host's terms before that of the answer, at every birth group which that host's ledger knows (`FenceWriters`, `FenceReaders`) | A vote that the log does not show commits after the move |
| 8 | It reads the source's ledger after all of those have answered (`ReadAfterTheFence`) | The former host returns and lets a birth host drop a part. The standby takes that commit for an abort |
| 9 | An open transaction has committed exactly if its birth host holds its part (`SettleDoubts`). Parts that the log lacks come last (`CollectRedo`) | An aborted write is shown; a commit is lost |
| 10 | Before it imports, the host settles its own earlier votes (`CloseOwnGapFirst`), and discards its old or partial copy (`ImportAfresh`) | Redo is applied twice |
| 11 | The last record, `Adopted`, gives the copy the next number (`NumberTheCopyLast`). It counts only in the claim's epoch (`AdoptInTheClaimsEpoch`), and is forced before the service opens (`ForceBeforeOpening`) | Half a copy is the newest; a deposed host proposes a stale copy again; a copy with commits has no number |
| 12 | A host keeps its copy until another has forced a higher number (`KeepUntilAdopted`) | No whole copy is left |

Rules 4, 7 and 9 reuse code: `confirm_takeover`, the birth host's side of a fence, and `Ledgers::settle`. The import is that of a restore.
No lock moves, since the fence settles every transaction that held one. A claim needs no record, and any host may claim at any time. So timeouts, and the choice among standbys, do not bear on safety.

### Changing the list
Decrees spread unevenly, so the map only says which candidates the operator wants. The list that counts is part of the copy. `failover/lists.rs` models rules 13 to 17.

| | rule |
| --- | --- |
| 13 | `Adopted` holds the list, an import keeps it, and each answer shows it |
| 14 | Only the host that serves changes it, by an `Adopted` with the next number |
| 15 | A claim needs an answer from each host on the list of the highest number that it has heard, and the claimer must be on that list. Beyond the model, it also needs the candidates in the map, [in case a log has lost its end](bugs/forgotten-standby.md) |
| 16 | A discarded copy keeps its number and its list, which lead a claim to the newer one |
| 17 | The first host gives its records the number 1. From then on its ledger keeps the server closed in a new term, even under a map that lacks the service |
| 18 | No import replaces records that belong to some other server of the same name |

Our other design let the list only grow: each candidate logged it, and an answer counted only if it named the claimer. It could never drop a standby whose group was lost, so we did not model it.

### When to claim
A standby with a process asks the others for their roles ten times a second. It claims when the link to the serving host breaks, or when nobody has served for `patience_ms`.
A host that can serve refuses any claim but a planned one, so a standby with a bad link costs nothing. Of two claims, a planned one goes first, then that of the newer copy, then the list's order.
Guardians pass a claim on, so one cut link cannot keep a service closed.

A planned move first imports while the host goes on serving, then asks all other groups, and asks that host last. So it stops the service only when nothing else can hold it up.
Transactions that have joined the service get 50 ms to end.
A host that is elected again keeps its process if its copy is still the newest, so an election costs no replay.

## The price
- A service with standbys opens only when every candidate's group has a majority, even at an ordinary restart. The first design needed only the owner's group. A service without standbys pays nothing.
- A failover needs an answer from every birth group, as a restart after a power loss does, unless the former host's log [has no gap](moving-records.md#whom-to-fence).
- Each new term of its host closes the service for a round trip and a force. If a standby is dead, it also waits for that host's guardians to elect a leader.
- The whole copy is imported before the service opens. [A restore](backups.md) of 1 GB took 7 to 16 s, so the standbys of a large service [import ahead of time](moving-records.md).

## The model
It takes the replicated log as given: a group has a term, a proved ledger and a forced one. The service has one lock, and each transaction has its own birth host.
A *takeover* ends a host's term at any step, with or without the loss of all that was only proved. The host runs on unaware, and returns with or without its memory. That covers a kill, a pause and a cut.
A rollback returns a host's memory to any earlier step. Answers are delayed and repeated.

It checks that a reply shows every commit and nothing else, that no commit rests on an overwritten read, and that a whole copy always exists. These were explored in full:

| candidates | writers, readers | claims | takeovers | rollbacks | states |
| --- | --- | --- | --- | --- | --- |
| 2 | 1, 1 | 1 | 0 | 0 | 620 |
| 2 | 1, 1 | 1 | 1 | 0 | 8,296 |
| 2 | 1, 0 | 3 | 1 | 0 | 31,744 |
| 2 | 1, 0 | 1 | 1 | 1 | 24,444 |
| 2 | 1, 0 | 3, and a stray one | 0 | 1 | 435,894 |
| 3 | 1, 0 | 2 | 1 | 0 | 129,494 |
| 2 | 2, 1 | 2 | 1 | 0 | 531,645 |
| 2 | 1, 0 | 3 | 1 | 1 | 1,410,665 |
| 3 | 1, 0 | 2 | 2 | 0 | 2,014,581 |
| 3 | 1, 0 | 2 | 1 | 1 | 4,851,577 |

The last four take four minutes, so only `scripts/test-long` runs them. We stopped a search with three transactions, three claims and two takeovers unfinished, at 3.7 GB.

Random seeds play three candidates with up to three transactions, eight claims, five takeovers and three rollbacks. Then the faults stop, and one claim must open the service. 50,000 seeds passed (`FAILOVER_SEEDS`; the default is 2,000).

## What it refuted
- **Asking only about the open transactions in the log**, as the first design did. That misses readers, and votes that were lost from memory (rules 7 and 9).
- **The order of a host's own recovery**, which has its ledger first and fences then. That is safe only because the host itself decides when parts may be dropped. A standby does not (rule 8).
- **Naming a claim by a counter in memory.** A random number is no better, since a rollback repeats the generator's state.
- **Our first model was too coarse.** It wrote and forced a yield in one step, and passed. We suspected that step and split it. A claim that begins between the two halves can have its name used again after a rollback, so rule 2 gained its second sentence.

The seeds are weak. An early mistake in the model logged collected redo without its ballot's name. Four small scenarios found that at once, and 2,000 seeds did not.

## What the model leaves out
- News. A standby learns the source's news, its new term and the news of each fence's answer before it opens. Otherwise a doomed reader could see a mix on a third host.
- Pages, checkpoints, several locks, several calls of one transaction, chained transactions, and transactions born on a candidate.
- A host that is rolled back past a proved entry always restarts there, even if its group has lost that entry. The `one_force` model has the logs' own faults.
- Vetoes, how callers find the service, and progress while claims race.

## The stories and the simulator
Those run the real code, and cover what the model leaves out. `amalgam sim --failover` adds one store with standbys to any kind of run, and the judges take it for one store wherever it runs.
Nothing that a process does may commit once a process has attached to a later copy.
3,700 seeds passed, 1,700 of them with a revert. They had 18,000 moves and failovers, and 270,000 commits.
Of 5,000 more, two failed. One was an older bug in aborts after a rollback, which is fixed. In the other, seed 12302 without `--defaults`, a host that neither ran nor guarded the service kept more of its log than the judge allows.
That run has 874 hosts and segments of 2 KiB. We have not found the cause.

A story catches each of the claim's 13 planted bugs. In 150 seeds the judges caught 8 of the 12 that we tried, the import's among them. They missed a late `Adopted`, an old answer, an unforced yield and uncollected redo.

No failover lost a commit or showed a wrong value. The seeds, and reading the code beside them, found these faults:

| fault | found by | fix |
| --- | --- | --- |
| A paused host woke, and its handler vetoed on a stale value. The host was elected again, forced the abort in its new term, and the owner heard the veto. Without standbys nobody else can write between two terms, so that had been sound | reading, then a story | A veto that rests on a closed term is reported as a failure |
| A call that brought the news of the takeover to the former host still reached its handler, which could then see a mix | reading, then a story | A service refuses calls once it has heard that its term is closed |
| Two hosts that were no longer on the list claimed in turn for ever. Each counted as "about to serve" while it asked, so the real candidates kept waiting | one seed in 1,500 | Asking does not count, and a claim that fails by itself waits twice as long as those who yielded to it |
| A route kept "the service is missing", or a former host, for 3 s, and failed calls when all was well | 14 seeds in 3,200 | An unused route expires after a second |
| A first host whose log had lost the copy's number would have served at once, beside the real copy | a review | It asks the others first, as in any claim |
| A planned move stopped the service for the whole import | real processes | It imports ahead |
