# Nobody acknowledges an outcome

## The problem
With presumed abort, a prepared participant that finds no decision aborts. So a decision must be kept until no
participant can ask for it. The textbook way is an acknowledgement from each voter once its own commit record is safe,
and then a record that forgets the decision.

Sketching that for a tree showed how much hangs on it:

- A host in the middle that voted volatile, but has a recoverable subordinate, must force a record of that subordinate.
  Otherwise it restarts, acknowledges a transaction that it does not know, and the root forgets a decision that the leaf
  still needs.
- A guardian that takes over inherits the duty to resend and to collect, and would have to write records of its own.
- An acknowledgement must wait for a lazy record, so each branch lives on for tens of milliseconds after its end.

And we keep a day of committed ids anyway, for `outcome(id)`. The acknowledgements would matter only to a participant that
stays away for longer than that.

## Options
Counted on paper, for a transaction with two recoverable subordinates; only the last was built.

| | messages after the decision | records | state after the end |
| --- | --- | --- | --- |
| acknowledge up the tree | 2 commits, 2 acknowledgements | decision with subordinates, forget | a table of what is owed, resent on a timer, on every replica |
| votes list their hosts, who acknowledge to the root | the same | the same | the same, but only at the root |
| keep every id for ever | 2 commits | decision | grows by 1.6 MB a day at 150 a second |
| **keep a day; before cutting, ask every host once** | 2 commits | decision | one bit |

## The choice
The last. The outcome is sent down the tree once. Whoever misses it asks, which prepared branches must be able to do in
any case. Eight times a day a host writes a milestone, and before it cuts the set at one that is a day old, it asks every
host whether it still has a branch that old. A host answers only after a force and a confirmation by its group, so that
neither a lost lazy record nor an old copy can make the answer false.

The price is that the question goes to the whole fleet, 1,000 small messages every three hours, and that a host which
stays dead keeps everyone's set growing by a bit for each transaction until it returns or is removed. No log is pinned.

It also made takeover small. A guardian never writes or sends anything of its own accord: it commits one empty entry,
and then its ledger answers every question about the older terms.
