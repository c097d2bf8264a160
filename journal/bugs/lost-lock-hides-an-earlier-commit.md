---
state: bound
---
# An owner that has lost a lock can see a later commit and miss an earlier one, before it aborts

Found by reading, and then played in a test.

## How it showed
The owner has read one key, and the server's restart takes its lock. One transaction overwrites that key, and a later one changes another, with no lock or host in common. The owner is shown the second. It cannot commit, and `confirm` fails.

## The cause
The news of a lost lock travels only with locks and calls.

## What was tried
A recheck of the locks before every reply [was built and undone](../proved-ids-and-rechecks.md).
We then built only the half that stores need, a proof of the root's log after each reply. Locks are held for a round trip more in each stage of calls, and two fault tests failed:
`hot_keys_at_their_limit_recover_from_a_pause…` and `a_stall_at_hot_keys_turns_no_owner_away…`. So it would trade a view that cannot commit for jams in plain use.

The two commits and the owner's read share no message. So unless the reader asks, the first writer must wait until the owner's host has heard of the lost lock. Behind a cut that wait has no end, or rests on clocks.

## Why it is a bound
*Act on what you have read only after `confirm` or the commit.* The view is one consistent state, and cannot commit. Behind a cut, the owner's host gets the same messages whether or not the lock stands. Every way out of a transaction that the SDKs control confirms first: the commit, an error of `transact`, and [an exception that leaves Python's `with` block](exception-leaves-a-with-block-unconfirmed.md).

## It breaks no promise
An independent check tried to break this argument, by reading and on real processes, and could not.

- **No mix.** The commit that overwrites the lost key has been at the host that published the loss. Its outcome carries the news to every host where it wrote, before any lock goes there. So the owner is shown no part of it.
- **Fresh reads.** The read that missed the commit was over before that commit began. A later read of any of its effects meets the news, and gets an abort.
- **Commits and aborts.** The owner cannot commit, and nobody sees what it wrote.

The trial had twelve hosts, with the owner's cut off from the server. The lock was lost by the death of the store, or of its daemon.

| what others then did | the owner's next read |
| --- | --- |
| Two commits with no host in common | saw the later one, and the commit failed |
| One commit, or one plan, wrote both keys | abort |
| The second commit read a third key that the first had written | abort |
| The second overwrote a key that the first had only read | abort |
| One commit, and the owner read the lost key again | abort |

Only the first row is the bound, and it took `coordinator_log = false`. A store with the defaults stayed closed until the owner had been aborted, so that row was an abort too.

What remains is an order that only a client or an event carries. An owner that is about to abort may see the effect of a consumer, and not the commit that published the event. The brief promises nothing about that.
The trial had no power losses, standbys or PostgreSQL.

## Tests
`an_owner_that_has_lost_a_lock_may_see_a_later_commit_that_no_lock_connects` shows the bound, and `an_owner_that_has_lost_a_lock_cannot_confirm` its limit.
