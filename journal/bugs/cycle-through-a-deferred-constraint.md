---
state: fixed
id: W5
---
# A cycle through a deferred constraint ended as a conflict

W5.
Found while W5, which an independent review had reported, was being fixed and checked.

## How it showed
A deferred constraint of PostgreSQL waited for a row during the vote, and the row's holder waited for the voter. The cycle was broken after 50 ms, but as `conflict`.

## The cause
The detector did not follow a transaction whose owner had asked to commit, so the adapter cut every wait at the vote short.

## The fix
A transaction stays active for the detector until its root has all the votes, and a sweep goes on to the hosts that still owe one. The root may abort until then, so it may be a victim.
The adapter's limit is gone. A voter may be prepared in one database while it waits in another, so the adapter now also reports waits for prepared transactions, both for their locks and for their outcomes.

## What it costs
Such a cycle is left to the sweeps, so it stands for some hundreds of milliseconds. A deferred constraint that waits with no cycle now waits for as long as the votes may take, which is 3 s, and is then a `timeout`.

## Tests
`a_cycle_through_a_deferred_constraint_is_a_deadlock`, the first reproducer, and `so_is_one_through_what_the_voter_has_prepared_elsewhere`.

## An independent check
By reading, no false victim can come of it: a root stays in `Preparing` from one round to the next and never returns to it, so a transaction that was inactive is never active again. Its tests passed again.
