---
state: fixed
---
# After a failover, a former primary that lived on answered from before a commit

New.
Found by the independent check of [another fix](postgres-failover-loses-a-commit.md).

## How it showed
A standby was promoted, and new connections went to it. A commit there was acknowledged, and the next reader got the old value, over a connection to the former primary that had gone back into the pool.

## The cause
Only a new connection was checked for the service's commits. That relied on all older ones dying with their server.

## The fix
Each connection knows when its server was started. Once a new one has led to another server, no older one begins a transaction, returns a result or votes, and the janitor moves too.

## What it costs
If one address leads to two primaries in turn, each change aborts what is running.

## Tests
`a_former_primary_that_lives_on_gives_no_old_answer`.

## An independent check
Two variations with real servers still gave an old answer, and are now fixed: [the former primary is reached again](postgres-former-primary-reached-again.md), and [the failover overtakes a vote](postgres-vote-overtaken-by-a-failover.md).
