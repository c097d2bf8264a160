# The search for a row's sharers jammed the adapter when many waited at busy rows

New. Fixed.

## How it showed
After a stall of 1.5 s on two cores, the audit's `postgres_stalls_at_busy_rows` made about a third of its commits, never recovered, and let a cycle stand for over 3 s.

## The cause
[That search](bug-postgres-sharer-without-a-key.md) went through all the locks for each pair of a waiter and a part, at every look, and read the rows' lists one after the other.
It also cancelled every long waiter that had no lock to name its row. But that is true of whoever has followed a row to a new version, which at a busy row is nearly everybody.

## The fix
A look sorts the locks once, and reads all lists together. A waiter is cancelled only if it may share its row: its transaction was at that table before, or its statement both locks and writes there.

## What it costs
One statement that first shares a row and then asks for it `FOR UPDATE`, or first updates and then deletes it, [does not learn of the other sharers](bug-postgres-sharer-in-a-block.md).

## Tests
`a_waiter_that_cannot_share_its_row_is_not_cancelled`. The time that a look takes has no test but that scenario.
