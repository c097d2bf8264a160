# A cycle through a row's second sharer is not seen if that took the row in a block that catches errors

New. Open.

## How it showed
Several transactions share a row of PostgreSQL, and a later one took it inside a function's `BEGIN .. EXCEPTION` block, as by a foreign key. A cycle through that one stands until the earlier sharers have ended, or until a deadline.

The same holds, by reading, if the service's roles may not read and lock the row's table themselves. And it holds for a writer that shares the row too, if it may move an open cursor, or waits first for such a sharer, or catches `query_canceled`, or took its share in that same statement, if that is unlocked and its first, or only locks or only writes there.

## The cause
[The row lists its sharers](bug-postgres-sharer-without-a-key.md) by the ids of their savepoints. Such a block has a savepoint of its own, which is over before the adapter can look, and PostgreSQL has no function that gives an id's parent.

## The fix
None was built. A part could note the range of ids that were given out while its statement ran, but other sessions' ids fall in it too, and a guess makes false victims. The writer could take its whole table when it finds a sharer that is nobody's.
But a session that bypasses the adapter looks the same, and that lock makes cycles with those who have only other rows.

## Tests
`and_if_the_row_was_shared_in_a_block_that_catches_errors` is expected to fail.
