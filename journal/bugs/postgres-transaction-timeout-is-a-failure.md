---
state: fixed
---
# PostgreSQL's `transaction_timeout` reached the owner as `failure`

Found by an independent check.

## How it showed
On PostgreSQL 17 and later, a statement that outlasted that setting was not labeled `timeout`.

## The cause
The adapter did not know the code 25P04.

## The fix
It does now.

## What it costs
Nothing.

## Tests
`each_timeout_of_postgres_is_a_timeout`.
