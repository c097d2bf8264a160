---
state: fixed
---
# `DEALLOCATE ALL` spoiled a connection for later transactions

New.

Found by an independent tester of the clients, by reading.

## How it showed
After one handler had run it, other transactions that got the same connection were vetoed.

## The cause
It drops the statements that the adapter has had parsed, and no rollback brings them back.

## The fix
It is refused, as `PREPARE` already was. One that a function runs is not looked for.

## What it costs
Nothing.

## Tests
`no_handler_spoils_its_connection_for_the_next`.

## An independent check
On real processes, `DEALLOCATE ALL` was vetoed, locked or not, and the service's only connection went on working. Before the fix it broke the next transaction.
