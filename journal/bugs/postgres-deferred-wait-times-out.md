# A deferred constraint of PostgreSQL that waits for 3 s aborts as `timeout`, long before its deadline

Found by an independent check. Open.

## The cause
It runs once the owner has asked to commit, and the daemon gives that and the votes 3 s in all.

## Why it is open
The limit is the daemon's. To change it for last calls was not tried.

## Tests
`a_deferred_constraint_may_wait_until_its_deadline` is expected to fail.
