---
state: fixed
---
# A deferred trigger missed an acknowledged commit, and let a violation commit

New.

Found by an independent tester of the clients, on real processes.

## How it showed
A service had `with_unlocked_reads`, and a deferred trigger that allowed one booking for a room. One booking was acknowledged before a second asked to commit. Both committed in up to 11 of 200 rooms.
By reading, a service that locks its reads could in the same way run a function that an acknowledged commit had replaced.

## The cause
Deferred checks waited for earlier votes [only after an error](postgres-deferred-constraint-is-stale.md). That will do for PostgreSQL's own, which wait for locks. But a trigger can pass on what is stale.

## The fix
A user's deferred trigger now waits for earlier votes exactly when a statement would: if reads are unlocked, or if one of those may have changed the catalog.
It does so in a last call, also if reads are unlocked. At the vote, two transactions with parts in two databases would often wait for each other.

## What it costs
With `with_unlocked_reads`, a statement that may have written is followed by one more query, as it already was without. A transaction that has left such a trigger takes a last call.

## Tests
`a_deferred_trigger_sees_an_acknowledged_commit_although_reads_are_unlocked` and `and_it_sees_an_acknowledged_change_to_the_catalog`.

## An independent check
On real processes, the first reproducer booked no room twice in 200. Ten owners then took rows in one order in two databases with unlocked reads, and one table had a deferred trigger. All 1,930 transactions committed, and none was a victim. The change to the catalog was only read.
