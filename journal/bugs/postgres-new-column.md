---
state: fixed
id: W15
---
# After `ADD COLUMN`, a sound `SELECT *` was vetoed

W15.
Found by the independent reviews of `7223469`.

## How it showed
The first transaction on each connection after the change was vetoed.

## The cause
The adapter's parsed copy of the statement had the old columns, and PostgreSQL's error for that counted as the handler's fault.

## The fix
That error is a `conflict`. The copy is dropped, so the next try parses anew.

## Tests
`a_new_column_vetoes_nobody`, the first reproducer.

## An independent check
Its test passed again, and reading the change found no way round it.
