---
state: open
kind: hang
---
# A service with standbys opens only while the log of every listed host has a majority, even after a plain restart

Found by an independent reading of the manual and the journal, where it stood without a file.

## The cause
A claim needs an answer from every group that may hold a later copy. See [failover](../../docs/failover.md).

## Tests
None yet.
