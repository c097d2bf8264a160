---
state: open
kind: hang
---
# One transaction's large redo delays the other decisions of its host

Found by an independent reading of the manual and the journal, where it stood without a file.

## The cause
A force covers all earlier records. The fix went with [reserving space](../reserving-space.md), which was taken back.

## Tests
`a_decision_takes_under_five_seconds_beside_the_redo_of_a_large_transaction` is expected to fail. The redo is 500 segments, and each step of a disk takes 20 ms. The small transaction commits, but after more than 5 s.
It is in time if the same records belong to no transaction.
