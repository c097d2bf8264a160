---
state: fixed
---
# `NOWAIT` and `pg_try_advisory_xact_lock` met the locks of a commit that had been acknowledged

Found by an independent check.

## The cause
An owner hears of its commit before `COMMIT PREPARED`, and these statements do not wait.

## The fix
Such a statement, or one with `SKIP LOCKED`, first waits for all that has been voted for, for 1 s at most.

## What it costs
That second, while a transaction is in doubt. A `COMMIT PREPARED` that takes longer still shows.

## Tests
`a_lock_that_is_not_waited_for_is_free_once_its_holder_has_committed`.
