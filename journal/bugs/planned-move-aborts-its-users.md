---
state: open
kind: delay
---
# A planned move of a service aborts the transactions that take over 50 ms as `failure`

Found by an independent reading of the manual and the journal, where it stood without a file.

## The cause
The move waits only that long, so that it holds new callers up briefly. A retry is safe.

## Tests
`a_planned_move_lets_a_transaction_of_200_ms_commit` is expected to fail. The transaction aborts whole, and one of 20 ms commits. The audit excuses such aborts.
