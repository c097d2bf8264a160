---
state: fixed
---
# Two services got the same server of a standby

Found by an independent check.

## How it showed
Two `service add` commands at once both succeeded. That host then answered the calls of both from one service's data.

## The cause
Each command checked the map before the other had signed.

## The fix
The change now takes [a slot](../agreeing-on-changes.md), so it is checked against every change before it. A map that already has such a pair is not mended.

## What it costs
Two more rounds to all hosts for each change, and a majority must answer.

## Tests
`only_one_of_several_services_gets_the_same_standby`.
