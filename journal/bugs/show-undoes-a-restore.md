---
state: fixed
---
# A second operator's `fleet show` undid a restore

Found by an independent check.

## How it showed
All hosts were restored to undo a removal. The command delivered that removal again, and the host was gone with its new commits.

## The cause
Every command gave the hosts all decrees of its own directory.

## The fix
A decree from the directory is passed on only once some host shows that it has it. If a majority lacks it, it is dropped. See [the design](../agreeing-on-changes.md).

## What it costs
A host that has missed changes, and is the only one in reach, no longer gets them from a command. The operator must copy `cluster.changes` there. A host that was not restored still spreads its changes by gossip.

## Tests
`a_directory_from_before_a_restore_does_not_bring_its_changes_back`.
