---
state: fixed
---
# A write through the PostgreSQL proxy within `transact` that joined nothing committed on every try

Found by an independent check.

## The cause
An owner debits an account on its usual connection, and forgets to join. The proxy owned that write and committed it, and `transact` then tried again for another reason.

## The fix
[A pool that can join has said so at its login](../postgres-unjoined-writes.md), and refuses that write. Every sample uses such a pool. A connection that says nothing can never join, so it is as far outside the transaction as one that goes to PostgreSQL itself.

## Tests
`an_owner_that_forgets_to_join_commits_no_write_in_any_try`.
