---
state: fixed
---
# A planned move stopped a service that could not move

Found by an independent check.

## How it showed
One transaction had a lock there, and its birth host's log had no majority. The whole service stayed down.

## The cause
The host evicted the process first, and then waited for that transaction.

## The fix
It aborts the transactions first, and evicts the process once none is in doubt. If one still is after `patience_ms`, it serves on, refuses further moves until that has ended, and names it.

## What it costs
Such a move pauses the service once, for `patience_ms`.

## Tests
`a_service_runs_on_if_a_stranded_transaction_keeps_it_from_moving`.
