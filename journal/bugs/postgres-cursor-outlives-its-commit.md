---
state: fixed
---
# A call's cursor stayed open for the transaction's next call

Found by an independent check.

## The cause
The client's `COMMIT` closed nothing in PostgreSQL.

## The fix
Cursors are closed when the next call begins, unless another is still under way.

## What it costs
A cursor cannot pass from call to call.

## Tests
`a_call_inherits_no_setting_and_no_cursor_from_the_last`.
