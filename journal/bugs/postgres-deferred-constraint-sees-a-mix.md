---
state: fixed
---
# A deferred constraint was satisfied by a transaction that came after its own

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
A transaction read a cell at one bank, and took a seat at another under a deferred unique key. A writer changed that cell and freed that seat. Both committed, and no serial order explained the two.
A deferred trigger that only inserts could do the same, since an insert counts as no read.

## The cause
The check ran at the vote, when servers that were only read may have let go. Two-phase locking allows no new lock then.

## The fix
A server that has put off such work asks, in a reply, for a *last call*. When the owner asks to commit, the root first makes those calls, and collects the votes only once they have returned.
The adapter runs its deferred checks there. It is a call like any other, so the detector, the eras and the fence need no new rule.
To have readers keep their locks until the decision would not have been enough: a reader that has voted may crash, and the transaction goes on without its locks.

An earlier daemon makes no last call. The adapter then checks at the vote, and aborts as `conflict` if anybody has voted in its database since the transaction's last statement.

No other server has this fault. The lock tables of both SDKs veto a new lock at a vote or in a late call, and the guide demands that of a server with locks of its own.

## What it costs
Each statement that writes takes one more round trip to PostgreSQL, to learn whether its tables can defer a check. If they can, the commit takes one more round trip between hosts, within the 3 s for the votes, and the birth host needs a link to that host.
What used to pass as a wrong commit or a `conflict` is now a deadlock. Both protocols gain two optional fields.

## Tests
`nor_is_a_deferred_constraint`, `nor_is_one_that_gets_no_last_call`, `nor_is_a_deferred_trigger_that_only_inserts` and `a_deferred_check_that_has_to_wait_still_commits`; the stories `nobody_lets_go_until_the_last_calls_have_returned` and `a_last_call_that_is_rejected_or_slow_or_outlasts_a_readers_locks_aborts`.

Two tests relied on a lock being taken after others had voted. In the second case of `a_deferred_trigger_is_shown_no_mix` the reader must still abort, the writer commit and the trigger leave nothing, but the reason is now `deadlock`, and so the reader begins last.
`so_is_one_through_what_the_voter_has_prepared_elsewhere` has the same steps and judges, at a service with unlocked reads, which still checks at the vote.

## An independent check
It had two holes, now fixed: [a trigger that defers another](postgres-trigger-deferred-again.md), and [last calls after an abort](last-call-after-an-abort.md).
The second showed when the simulator's servers were made, for this check alone, to ask for a last call in a third of their replies. After that fix 3,000 such seeds passed with pledges, and 3,000 without.
By reading, the two changed tests are as strict as before.
