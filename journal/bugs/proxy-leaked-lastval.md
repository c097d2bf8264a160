---
state: fixed
---
# A client of the proxy got another's `lastval`


## How it showed
In autocommit mode a client inserted a row and asked for `lastval()`. It got the id of a row that another client had inserted in between.
A function that took a session's advisory lock and then failed left that lock to the connection's next clients.

## The cause
A pooled connection was reset only after a statement that had succeeded and might have run a function. But a keyed insert uses its table's sequence, and no rollback undoes `nextval` or such a lock.

## The fix
After any client's statement, the connection's next transaction starts with `DISCARD SEQUENCES`, in the request that has its `BEGIN`. So `lastval` fails in a later transaction.
After a statement that has failed, the whole session is reset.

## Tests
`no_client_gets_the_last_serial_number_of_another` and `a_failed_statement_leaves_no_advisory_lock_to_the_next_client`.
