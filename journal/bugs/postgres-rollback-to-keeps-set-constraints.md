---
state: fixed
---
# `ROLLBACK TO` did not undo `SET CONSTRAINTS`

Found by an independent check.

## How it showed
A client checked its constraints early in a savepoint and rolled that back. Its next insert failed, although the foreign key was deferred.

## The cause
PostgreSQL keeps the former modes only in the savepoint in which the command ran. That was the adapter's own, which had been released.

## The fix
Each savepoint begins with a `SET CONSTRAINTS` that changes nothing, so it has its own copy.

## What it costs
One more statement in the same request.

## Tests
`rollback_to_undoes_set_constraints`.
