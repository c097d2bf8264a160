# A cycle through a row's second sharer is not seen if no key names the row

H10. Open.

## How it showed
Several transactions share a row of PostgreSQL, and they or its writer do not name it by the same unique key, as with a foreign key or an `UPDATE` that scans. A cycle through any but the
first sharer then stands until the earlier ones have ended, or until a deadline.

## The cause
PostgreSQL waits for the sharers one after the other, and names only the one in hand. The adapter [knows the others](bug-postgres-second-sharer.md) only from keyed statements.

## The fix
Three ways were thought through, and none was built. A scanning writer could lock its table in `EXCLUSIVE` mode, whose holders all show, but any two that had read a row first would then deadlock.
A short timeout would name the row in its error, but a function can catch that error. The row's `xmax` and `pg_get_multixact_members` would give the sharers' ids. But a waiter that shares the row itself takes no lock that names it, and the ids of savepoints
would have to be mapped to their parts. The rows that such a waiter shares with the holder in hand would narrow it down, but not to one if there are several, and a guess makes false victims.

## Tests
`a_cycle_through_the_second_sharer_of_a_row_that_no_key_names_is_broken` is expected to fail.
