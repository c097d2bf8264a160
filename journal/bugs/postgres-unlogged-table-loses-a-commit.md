---
state: fixed
---
# A crash emptied an unlogged table, and so undid half of a commit

Found by an independent check.

## The cause
The adapter did not look at a table's persistence.

## The fix
A write to such a table, or with such a sequence, is not keyed. The vote reads the transaction's locks, and vetoes it.

## What it costs
Unlogged tables must be written past the adapter.

## Tests
`a_write_to_an_unlogged_table_is_vetoed`.
