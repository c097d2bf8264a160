---
state: fixed
---
# A writer that turned out to need its whole table was passed by later scans

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
In PostgreSQL, a write that scans or whose key finds no row was passed by scans that came while it first waited for the table. Behind slow scans that could cost the writer its deadline.

## The cause
Its trial waits for the lock that any writer needs. Undoing the trial gives that up, and the stronger lock is then asked for at the end of the queue.

## The fix
To keep the first lock would make any two such writers deadlock, and to lock first would stop all writers of other rows. So it is the later statement that gives way (`postgres/tables.rs`). It takes a table in a savepoint.
If it then blocks a writer whose statement began earlier, it undoes that lock before it has used it, and queues again.

Later writers of single rows that were already in the queue still go first, once, as they could have run beside the trial. So does a handler's own `LOCK`.

## What it costs
One more round trip for each table that a statement locks, and a look at the queue if an earlier writer is asking for that table.

## Tests
`so_does_an_update_that_finds_no_row` was the expected failure, and passes unchanged. `and_any_other_write_that_turns_out_to_read_its_table`.

## An independent check
Only by reading, and by running its tests on a busy machine. Nothing was found.
