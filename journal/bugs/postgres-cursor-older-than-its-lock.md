---
state: fixed
---
# A cursor that was older than its table's lock gave an old answer

New.

Found by an independent tester of the clients, by reading.

## How it showed
A transaction had used a table without locking it, and declared a cursor on it. Another's write committed. The first then scanned the table and saw that write, and its cursor did not.

## The cause
A cursor takes its snapshot when it is opened, and reads nothing until it is fetched from. Only a lock of PostgreSQL's that is new to the transaction showed which tables it would read. A fetch from a locked table was taken to be safe.

## The fix
The adapter notes which tables were locked when each cursor was opened. A statement that may move a cursor is vetoed if it reads a table that was locked later than that.

## What it costs
Tables must be locked before a cursor is opened, not only before it is used. A cursor that an unlocked statement has opened must be read by unlocked ones.

## Tests
`a_cursor_that_is_older_than_its_tables_lock_gives_no_old_answer`.

## An independent check
On real processes, the case that had given an old answer is now vetoed. **So is a sound one that used to commit:** a cursor on one table is open, and a second is declared on another table and fetched from.
The adapter does not know which cursor moves, and the second table was locked after the first cursor was opened. It commits if both tables are locked first, or if the first cursor is closed. No wrong answer was seen.

That veto is gone too: a plain `FETCH` or `MOVE` is now judged by the cursor that it names, unless stored code may move one. The test is `a_second_cursor_can_be_read_beside_the_first`.
