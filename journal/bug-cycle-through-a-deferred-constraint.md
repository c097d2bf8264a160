# A cycle through a deferred constraint ends as a conflict

W5. Open.

## How it showed
A deferred constraint of PostgreSQL waits for a lock during the vote, and the holder waits for the voter. The cycle is broken after 50 ms, but the abort says `conflict` and not `deadlock`.

## The cause
The detector does not follow a transaction whose owner has asked to commit, so the adapter cuts any wait at the vote short.

## The fix
Not yet tried.

## Tests
`a_cycle_through_a_deferred_constraint_is_a_deadlock` is expected to fail.
