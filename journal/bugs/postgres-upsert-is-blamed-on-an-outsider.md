---
state: fixed
---
# An upsert that gave a row a key which it had found absent could never commit

Found by an independent check.

## The cause
The adapter took any row that the upsert had not plainly inserted for another session's.

## The fix
If it cannot tell, it undoes the upsert, locks the table, and looks again.

## What it costs
A table lock in that case.

## Tests
`an_upsert_may_give_a_row_a_key_that_its_transaction_found_absent`.
