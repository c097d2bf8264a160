---
state: fixed
---
# `DEALLOCATE ALL` in a `DO` block made all later clients fail

Found by an independent check.

## The cause
The connection went back to the pool without the adapter's statements.

## The fix
A connection is closed after SQLSTATE 26000.

## What it costs
Nothing.

## Tests
`a_block_that_deallocates_all_spoils_no_later_transaction`.
