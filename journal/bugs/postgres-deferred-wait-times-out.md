---
state: open
kind: delay
---
# A deferred constraint of PostgreSQL that waits for 2.5 s aborts as `conflict`, long before its deadline

Found by an independent check.

## The cause
It runs once the owner has asked to commit, and the daemon gives that and the votes 3 s in all.

## What is fixed
A transaction that the proxy owns now makes its deferred checks before it asks. The test is `a_deferred_constraint_of_a_client_that_joins_nothing_waits_for_as_long_as_it_is_told_to`.

Any other that waits for a transaction of the adapter's now aborts as `conflict`, and is told how to wait longer. It used to hear, falsely, that its deadline had passed. That costs it 0.5 s of the wait. The test is `a_deferred_constraint_that_cannot_wait_any_longer_says_why`.

## Why the rest is open
Any other may get more calls until its owner asks, so its checks cannot run sooner. And a transaction is promised its decision within 5 s of that request. To wait longer would break that promise.

## Tests
`a_deferred_constraint_may_wait_until_its_deadline` is expected to fail.
