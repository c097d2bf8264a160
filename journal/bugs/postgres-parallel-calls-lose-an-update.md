---
state: fixed
---
# Two calls of one transaction read a row, both wrote it, and one update was lost

Found by an independent check.

## The cause
They share a connection and its locks.

## The fix
A call is vetoed if it changes a row that another has written since it read that. To run calls in turn would deadlock one that comes back. Skew across two rows remains.

## What it costs
A statement that names no key counts for its table, and an unlocked one for all tables, so some sound calls are vetoed too.

## Tests
`calls_that_overlap_lose_no_update`.
