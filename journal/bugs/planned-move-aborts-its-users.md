---
state: open
kind: delay
---
# A planned move of a service aborts the transactions that take over 50 ms as `failure`

Found by an independent reading of the manual and the journal, where it stood without a file.

## The cause
The move waits only that long, so that it holds new callers up briefly. A retry is safe.

## Tests
None. The audit excuses it.
