---
state: fixed
---
# A daemon's restart makes each of its stores replay all its data, although their processes have lived on

Found by an independent check, on real processes.

## How it showed
A store of 1 GB was away for 9 to 12 s after its daemon's restart, and one of 4 GB for 54 s. An upgrade restarts every daemon.

## The cause
A store dropped its memory with its connection. That memory may be ahead of the log, or from another log, and it had no way to tell.

## The fix
[Bookmarks](../large-stores.md). A store goes back to its last force, and the daemon checks that the log still begins with what it had then.

## What it costs
A copy of each value that a commit replaces, and a force for each 256 KiB of redo.

## Tests
`a_living_store_replays_only_its_last_records_when_its_daemon_comes_back`, in Rust and Python, counts the records. The rules are in the two files `bookmarks.rs`, of the core's stories and of the store's tests.
