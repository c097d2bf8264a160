# The search for a row's sharers can keep a PostgreSQL service that is short of cores from recovering after a stall

New. Open.

## How it showed
After a stall of 1.5 s at busy rows, a PostgreSQL service that is short of cores may go on refusing most work, and a cycle may stand for over 3 s. The audit's `postgres_stalls_at_busy_rows` shows that on two cores, in a debug build.

## The cause
[That search](bug-postgres-sharer-without-a-key.md) went through all the locks for each pair of a waiter and a part, at every look, and read the rows' lists one after the other.
It also cancelled every long waiter that had no lock to name its row. But that is true of whoever has followed a row to a new version, which at a busy row is nearly everybody.

What still costs too much was not measured. The suspects are the look at `pg_locks` with each release of a savepoint, which grows with the crowd, the savepoints of unlocked statements, and the further queries in each look.

## The fix
A look now sorts the locks once, and reads all lists together. A waiter is cancelled only if it may share its row: its transaction was at that table before, or its statement both locks and writes there.

That ended the flood of timeouts, from 1,786 to between 128 and 236. But on two cores of a busy machine the scenario still failed three times of three, with 287 to 506 commits. The adapter from before the search failed once of twice there, with 390 and 1,049.
Left to try is to note a savepoint's id only after a statement that may have shared a row, or to undo the search.

## What it costs
One statement that first shares a row and then asks for it `FOR UPDATE`, or first updates and then deletes it, [does not learn of the other sharers](bug-postgres-sharer-in-a-block.md).

## Tests
`a_waiter_that_cannot_share_its_row_is_not_cancelled`. What remains shows only in that scenario, and has no expected failure yet.
