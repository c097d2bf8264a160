---
state: fixed
---
# A former primary that could be reached again answered from before a commit

New.
Found by the independent check of [another fix](postgres-former-primary.md).

## How it showed
After a failover and a commit at the promoted standby, a new connection led to the former primary again. That one was of no use, since the commit was missing there. But an old connection in the pool then gave the old value.

## The cause
A connection was in use as long as the latest one had led to the same server, whatever had happened in between.

## The fix
Each change of server has a number, and a connection is used only until the next change.

## Tests
`nor_does_one_that_new_connections_reach_again`.

## An independent check
By reading, no statement is answered on a connection of an earlier tenure. But a commit could still be [finished on one](postgres-commit-finished-at-a-former-primary.md), which a test showed and which is fixed.
