---
state: fixed
---
# `service add` put a host back on a list while it was being removed

Found by an independent check.

## How it showed
Both commands succeeded, and the service later waited for the removed host for ever.

## The cause
A service's first host was let in whatever its state.

## The fix
The change now takes [a slot](../agreeing-on-changes.md), so it is checked against every change before it. A list gains only active hosts. Only a new service may begin on a drained one, so that it can move away.

## What it costs
Nothing.

## Tests
`a_host_that_is_being_removed_is_put_on_no_list`.
