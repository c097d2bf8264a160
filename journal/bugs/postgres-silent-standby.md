---
state: fixed
---
# With warnings turned off, a vote was cast that no standby had

New.
Found by the independent check of [another fix](postgres-failover-loses-a-commit.md).

## How it showed
With `client_min_messages = error`, a `PREPARE` whose wait for the synchronous standby was cancelled counted as a vote. A failover would have lost that commit.

## The cause
Only a warning tells of that.

## The fix
The adapter turns warnings on for its `PREPARE`.

## Tests
`nor_is_it_if_warnings_are_turned_off`, which shares its steps with `a_vote_that_no_standby_has_is_not_cast`.

## An independent check
By reading only, also for a `COMMIT PREPARED` whose warning is turned off: the log keeps that commit until a later vote has reached the standby. Nothing was found.
