---
state: fixed
---
# Two removals at once took both hosts of a service

Found by an independent check.

## How it showed
Both commands succeeded, and the service was gone.

## The cause
Each worked from the lists that it had read at its start, and never checked again.

## The fix
The change now takes [a slot](../agreeing-on-changes.md), so it is checked against every change before it. No list gains a drained host, so a removal empties its host once more after the drain. Its last decree needs the host to be on no list.

Our first try drained the host before it moved any service. The elections which that causes then made the removal's own checks fail.

## What it costs
Two more rounds to all hosts for each change, and a majority must answer.

## Tests
`both_hosts_of_a_service_are_not_removed_at_once`, and `random_pairs_of_commands_leave_every_service_served_with_every_commit`.
