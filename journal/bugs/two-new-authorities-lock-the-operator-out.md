---
state: fixed
---
# Two `rotate --authority` at once lost the cluster's key

Found by an independent check.

## How it showed
Every later command said that the key was not that of the latest authority.

## The cause
Each command overwrote the other's new key, and its `cluster.changes`.

## The fix
The change now takes [a slot](../agreeing-on-changes.md), so it is checked against every change before it. Both files are changed under a lock on the directory. A command adds its key to those in the file, and drops only the keys before its own. It merges its map with the saved one.

We did not lock the directory for a whole command. One that waits may need another to end its wait.

## What it costs
Two more rounds to all hosts for each change, and a majority must answer.

## Tests
`a_rotation_that_another_has_overtaken_does_not_overwrite_its_key` and `two_new_authorities_at_once_leave_the_directory_with_the_right_key`.
