# A deferred constraint of PostgreSQL that waits for 3 s aborts as `timeout`, long before its deadline

Found by an independent check. Open.

## The cause
It runs once the owner has asked to commit, and the daemon gives that and the votes 3 s in all.

## What is fixed
A transaction that the proxy owns now makes its deferred checks before it asks. The test is `a_deferred_constraint_of_a_client_that_joins_nothing_waits_for_as_long_as_it_is_told_to`.

## Why the rest is open
Any other may get more calls until its owner asks, so its checks cannot run sooner. And a transaction is promised its decision within 5 s of that request. To wait longer would break that promise.

## Tests
`a_deferred_constraint_may_wait_until_its_deadline` is expected to fail.
