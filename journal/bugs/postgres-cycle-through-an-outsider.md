---
state: fixed
---
# A deadlock through a session that bypasses the PostgreSQL adapter lasts until a deadline

Found by an independent check.

## The cause
The adapter reported only waits for its own transactions.

## The fix
It follows the waits of other sessions until they lead to one of its own. If any wait on that path has begun anew, the whole counts as a new wait, so it makes no false victim.

## What it costs
Two more queries for each look at which another session blocks a transaction.

## Tests
`a_cycle_through_a_session_that_bypasses_the_adapter_is_broken`.
