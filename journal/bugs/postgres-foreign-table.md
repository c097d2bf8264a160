---
state: fixed
id: W11
---
# A write to a foreign table stayed after an abort

W11.
Found by the independent reviews of `7223469`.

## How it showed
A transaction wrote only through `postgres_fdw`. It passed for read-only, and committed that write at its vote, although its owner heard "aborted".

## The cause
Such a write gives the local transaction no id.

## The fix
The vote looks for a writer's lock on any foreign table, and vetoes. A locking statement that uses one is vetoed at once.

## Tests
`a_write_to_a_foreign_table_is_vetoed_and_leaves_no_trace`, which has the first reproducer's write, and demands the abort without a second cause for it.

## An independent check
Its test passed again, and reading the change found no way round it.
