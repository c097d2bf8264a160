---
state: fixed
---
# PostgreSQL's `transaction_timeout` reached the owner as `failure`

Found by an independent check.

## How it showed
On PostgreSQL 17 and later, a statement that outlasted that setting was not labeled `timeout`.

## The cause
The adapter did not know the code 25P04. That error also ends the session, and the task that watches the connection reported a mere loss before the statement could report its error.

## The fix
It knows the code, and that task reports PostgreSQL's last error. The code alone had left the case standing.

## What it costs
Nothing.

## Tests
`each_timeout_of_postgres_is_a_timeout`, and on PostgreSQL 17 or later `a_transaction_timeout_in_mid_statement_is_a_timeout`.
