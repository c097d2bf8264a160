---
state: fixed
id: W15
---
# PostgreSQL's idle timeout was reported as a failure

W15.
Found by the independent reviews of `7223469`.

## How it showed
With `idle_in_transaction_session_timeout`, the owner heard `failure` where the guide says `timeout`.

## The cause
The error comes while no statement is running, and the connection's task dropped it.

## The fix
The connection keeps its last error, and the part quits with it.

## Tests
`an_idle_timeout_is_a_timeout`, the first reproducer, which now waits for the abort instead of sleeping.

## An independent check
Its test passed again, and reading the change found no way round it.
