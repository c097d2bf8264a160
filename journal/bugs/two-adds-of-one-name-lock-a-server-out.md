---
state: fixed
---
# The loser of a race for a service name never opened again

Found by an independent check.

## How it showed
After its host's next restart, the server stayed closed.

## The cause
Its host heard its own decree first, and marked the server in its ledger. The map then dropped that decree.

## The fix
The change now takes [a slot](../agreeing-on-changes.md), so it is checked against every change before it. The loser signs nothing. A server that is locked out already is not mended.

## What it costs
Two more rounds to all hosts for each change, and a majority must answer.

## Tests
`servers_that_lose_the_race_for_a_name_open_after_a_restart`.
