---
state: open
kind: hang
---
# One transaction's large redo delays the other decisions of its host

Found by an independent reading of the manual and the journal, where it stood without a file.

## The cause
A force covers all earlier records. The fix went with [reserving space](../reserving-space.md), which was taken back.

## Tests
None yet.
