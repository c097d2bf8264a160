---
state: fixed
---
# A cursor `WITH HOLD` could write at a reader's vote, outside its transaction

New.

Found by an independent tester of the clients, by reading.

## How it showed
A handler declared such a cursor over a function that writes, and fetched nothing. The write was committed at the vote, whatever the outcome.

## The cause
A reader ends with `COMMIT`, which runs what is left of such a cursor to keep its rows.

## The fix
All cursors are closed first. So none is left on the connection for a later transaction either.

## What it costs
Nothing.

## Tests
`a_cursor_with_hold_writes_nothing_at_a_readers_vote`.

## An independent check
On real processes, no row was left after an abort or a rejection. If such a cursor is never read, its functions now do not run even if the transaction commits, whereas PostgreSQL alone would run them.
