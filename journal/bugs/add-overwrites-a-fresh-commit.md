---
state: fixed
---
# `service add` overwrote what a standby's own server had just committed

Found by an independent check.

## How it showed
A store on host 2 committed a value, and `service add --standby 2` followed within a second. The value was gone.

## The cause
The check read only the ledger, which a store's records reach up to 750 ms after their commit. Nothing stopped a commit between the check and the decree either.

## The fix
A name is free only if it has no records, written or on their way, no process that has been called, and no gap that other hosts may fill. Just before the decree the host reserves the name, and refuses calls to it [until the change is made or dropped](stalled-add-hides-a-standbys-commits.md). If a decree still finds the name in use, the host keeps its data and does not become a standby.

We did not refuse every running process, since `amalgam up` and most deployments start a program on all hosts first. Such a process cannot know that it is meant as a standby, so it is a server of its own until the decree. Whatever it commits now makes the command fail.

## What it costs
A process that has only been read must be stopped for the command. An interrupted command may keep an unused server from calls until the next agreed change.

## Tests
`a_standby_whose_own_server_has_just_committed_is_refused`.
