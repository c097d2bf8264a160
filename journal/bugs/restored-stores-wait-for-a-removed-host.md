---
state: fixed
---
# Restored stores waited for a host that had been removed

Found by an independent check.

## How it showed
With three replicas or fewer, they never opened.

## The cause
The removed host got a seat in its own group.

## The fix
The new map gives that group a roster of present hosts, and their logs are founded with it.

## What it costs
Nothing.

## Tests
`a_cluster_with_three_replicas_serves_after_a_restore_although_it_once_removed_a_host`.
