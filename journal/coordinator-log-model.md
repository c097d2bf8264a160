# Models of the coordinator log

> These are models of a commit that [has been replaced](one-force.md). [The present one has its own](commit-model.md).

With the coordinator log a vote can commit before the voter's own group knows of it, so safety rests on many small rules about trust,
the fence and the restart. [The first experiment](redo-rides-the-vote.md) had no exhaustive model, and a later random one had only flat
trees. Some failures took it 100,000 seeds to find. So the protocol was reviewed on paper and explored in full while it was being written.

## Three small models, not one
One model of trees, logs and restarts together would multiply their states. They meet only in the ballot, so each takes the others on trust.

| model | its question | states |
| --- | --- | --- |
| `ballots` | When may the root decide, and a branch abort alone? Three hosts make any graph of three calls, also cyclic and late ones, with one fault; or two calls in a chained transaction | 52,168; 160,255 |
| `fence` | Does a vote outlast its host? Two transactions lock one key of one participant, with up to three crashes, an old copy, a server's death, takeovers, a withdrawal and forgetting | nine scenarios of 28,718 to 321,930 |
| `commit` | How is a decision made, learned and forgotten? It is [as it was](gate-model.md#commit), and the `witness` model has gone | 552,533; 769,968 |

The two new ones have 41 rules. Each `Rule` says in a sentence what it is, and a test demands a wrong answer without it. They also check progress:
without a fault the root decides, and from every state the server can serve again. Together they take 12 s of CPU.
`cargo test -p amalgam-models -- --nocapture` prints every counter-example, and `--ignored` runs larger bounds: four calls with two faults,
and more kinds of event at once. Those pass too, with 55 million states in 8 minutes.

## What the first description lacked
All seven were found by reading, and then confirmed by the models. P is the participant, and B the birth host.

| rule | without it |
| --- | --- |
| The root waits for every `Prepare` that it has sent | A late call brings P's vote first, and the root decides. P, which was asked and so is no longer prepared, aborts alone |
| A plain vote logs that it is prepared even if its redo is forced already, and forces again after a late call | A restart aborts the records of a birth host that it does not trust; or the vote hides redo that is nowhere |
| P agrees to forget outcomes only after its fence | B forgets a commit that P has yet to collect. P writes the redo, crashes before its end, hears "forgotten" and aborts it |
| Before it writes collected redo, P closes the server behind *every* transaction in doubt, also those that it has just collected | P crashes in between, and a late watermark releases the older one at B. The next run finds it in doubt, and it commits over the newer |
| A reader's confirmation counts only in its own term | A guardian takes over and answers the fence, which leaves no note at B. B leads again, and confirms a stale read |
| Trust that is renewed counts once the *new* record is forced | The ledger still shows the old trust, so P votes. Only the withdrawal between them survives the crash, and nobody fences B |
| A server that is kept closed cannot be logged as a plain one | A restart opens it without a fence, while a vote on its lost read lock still stands |

The third also makes it safe to dissolve a group that still holds redo. Waiting for the release instead would wait for ever, since an executor
writes no records.

## What we had guessed wrong
- **"Only the records of a server that uses the coordinator log need be in doubt."** That would spare plain servers a wait, and the review itself
  proposed it. But the log knows only how a server *last* attached. One that votes implicitly, dies and comes back as a plain server would lose that commit at the next crash.
- **"Dropping the rule that only the run of the trusted term answers a fence must fail at once."** It passed while only the model's own two
  transactions could prompt trust. The one that does has its redo in the log *before* the trust, so it is safe without any fence. Trust may now be
  written at any time, as it would be for a third transaction. The rule for large redo hid in the same way.
- **"Collected transactions need no word to the servers, which are all closed."** One that came back as a plain server before the crash is open,
  and holds the locks of the branch in doubt. The check of progress found this.

## What they leave out
Time, leases, eras (which have [their own model](doomed-readers.md)), and changes of members. Both groups are Raft logs taken on trust.
`fence` has one server and one record for each transaction, and its answers come in one page. `ballots` does not model the locks of late calls, or which subtrees
are dismissed early. Those are left to the simulator.
