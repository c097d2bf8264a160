---
state: fixed
---
# A commit at a former primary was acknowledged after its successor had been found to lack nothing

New.
Found by the independent check of [another fix](postgres-former-primary.md).

## How it showed
A vote was on its way at the former primary when a reader's new connection led to the promoted standby. The writer was then told that it had committed, and the reader got the old value.

## The cause
A vote checked its server only as it began. The new connection was checked for the promises made so far, and this one came later.

## The fix
The vote checks its server again once its promise is made. So either it aborts, or every connection to another server is checked for that promise.

## Tests
`a_vote_that_a_failover_overtakes_is_not_cast`.

## An independent check
By reading, the promise and the change of server are ordered by one lock, so one of the two sides always sees the other. The same race at the step after the vote [was open](postgres-commit-finished-at-a-former-primary.md), and is fixed.
