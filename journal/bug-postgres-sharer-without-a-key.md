# A cycle through a row's second sharer was not seen if no key named the row

H10. Fixed.

## How it showed
Several transactions shared a row of PostgreSQL, and they or its writer did not name it by the same unique key, as with a foreign key or an `UPDATE` that scans. A cycle through any but the
first sharer then stood until the earlier ones had ended, or until a deadline.

## The cause
PostgreSQL waits for the sharers one after the other, and names only the one in hand. The adapter [knew the others](bug-postgres-second-sharer.md) only from keyed statements.

## The fix
The adapter reads the list of lockers that PostgreSQL keeps for the row, and adds those whose modes conflict (`postgres/sharers.rs`). That list has the ids of savepoints, so each part notes those as it releases them.

A waiter's locks name its row, unless it shares that row itself. It then looks just like an insert that waits for a key, so a guess would make false victims. After 250 ms such a statement is cancelled instead, since the error names the row.
Its part waits for that row in a statement of its own, and then runs the first one again. To take the whole table would have been simpler, but makes cycles with those who have only other rows.

[A sharer that cannot be told by its id](bug-postgres-sharer-in-a-block.md) remains, and so does [one behind a stronger lock](bug-postgres-sharer-behind-a-stronger-one.md).

## What it costs
A look at `pg_locks` with each release of a savepoint, in the same round trip. An unlocked statement that may lock rows now has a savepoint too, which is two more round trips, unless it is its transaction's first here.
In three alternating runs of a debug build on a busy machine, the median keyed read went from 1.7 to 2.2 ms, a write from 3.0 to 3.2, and an unlocked one from 2.9 to 3.2. The runs differed by more than that.
With this and the fixes for [writers](bug-postgres-writer-queues-twice.md) and [cursors](bug-postgres-function-moves-a-cursor.md), the audit's `postgres_scans_and_absent_rows` made 173 to 220 commits there, and without them 179 to 312. Each once missed its floor of 200.
A statement that has long waited beside sharers may run once more for each holder, and each cancellation is an error in PostgreSQL's log.

## Tests
`a_cycle_through_the_second_sharer_of_a_row_that_no_key_names_is_broken` was the expected failure, and passes unchanged. `so_it_is_if_that_writer_is_unlocked` and `so_is_one_through_any_kind_of_sharer_and_writer`.
`but_a_sharer_that_is_not_in_the_way_makes_no_victim` guards the fix.

## An independent check
It [made false victims](bug-postgres-reader-waits-as-a-writer.md) and [vetoed writers that had a cursor open](bug-postgres-cursor-looked-for-too-late.md), which is fixed. It also [slows a crowded adapter](bug-postgres-sharers-jam-the-adapter.md), which is fixed only in part. By reading, a cancellation that PostgreSQL has confirmed can hit no later statement, and an undone run returns no rows.
