---
state: fixed
---
# A transaction failed for lack of a right after it had found a key absent and changed its role

Found by an independent check.

## The cause
The adapter looked for the key again under the new role. It also took that look for a read by the next statement, and locked the table.

## The fix
It looks under the role that first did, in a savepoint that it undoes.

## What it costs
Up to three round trips for each such look.

## Tests
`an_absent_key_is_checked_in_the_role_that_looked_for_it`.
