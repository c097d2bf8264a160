---
state: open
kind: wrong answer
note: >
  Its view is one consistent state, and it cannot commit.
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

## Why it was called a bound
*Act on what you have read only after `confirm` or the commit.* The view is one consistent state, and cannot commit. Behind a cut, the owner's host gets the same messages whether or not the lock stands. Every way out of a transaction that the SDKs control confirms first: the commit, an error of `transact`, and [an exception that leaves Python's `with` block](exception-leaves-a-with-block-unconfirmed.md).

## Why it is open
There is an argument that this breaks no promise: the view is a serial order, and the stale read ended before the commit that it missed was acknowledged. Nobody has checked that argument yet.

## Tests
`an_owner_that_has_lost_a_lock_sees_commits_in_the_order_of_real_time` is expected to fail. `an_owner_that_has_lost_a_lock_cannot_confirm` passes.
