---
state: fixed
---
# A `READ ONLY` transaction could delete rows and move sequences

Found by an independent check.

## The cause
The proxy judged a statement afterwards, and an unlocked one by its tag alone.

## The fix
Any statement but a plain keyed `SELECT` runs in a savepoint that is read-only in PostgreSQL.

## What it costs
One or two round trips for each such statement.

## Tests
`a_read_only_transaction_changes_nothing`.
