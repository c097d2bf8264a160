---
state: fixed
---
# Two removals at once left a removed host on a service's list

Found by an independent check.

## How it showed
Once that host's log was dissolved, the next restart closed the service for ever.

## The cause
Each command signed a whole list from an old reading. A claim waited even for a dissolved group.

## The fix
The change now takes [a slot](../agreeing-on-changes.md), so it is checked against every change before it. The new list is made from the latest map. For maps that have the fault already, removed hosts are left out of every list, and a claim asks no dissolved group.

## What it costs
Two more rounds to all hosts for each change, and a majority must answer.

## Tests
`two_standbys_that_are_removed_at_once_both_leave_the_list`.
