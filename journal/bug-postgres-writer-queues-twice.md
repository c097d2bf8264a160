# A writer that turns out to need its whole table queues for it twice

New. Open.

## How it showed
In PostgreSQL, a write that scans or whose key finds no row is passed by scans that came while it first waited for the table. That happens once for each table, but behind slow scans it can cost the writer its deadline.

## The cause
Its trial waits for the lock that any writer needs. Undoing the trial gives that up, and the stronger lock is then asked for at the end of the queue.

## The fix
[An insert that may do nothing](bug-postgres-insert-queues-twice.md) now locks first, and a scanning write of one table could do the same. But whether a key finds a row shows only once the statement has run. To keep the
first lock would make any two such writers deadlock, and to lock first would stop all writers of other rows. Left to try: a look for the row, without a lock, when the table has a queue.

## Tests
`so_does_an_update_that_finds_no_row` is expected to fail.
