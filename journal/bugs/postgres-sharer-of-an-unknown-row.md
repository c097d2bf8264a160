---
state: open
kind: hang
---
# A deadlock through a PostgreSQL row's second sharer can be missed if no key names the row, and its writer shares it too or that sharer waits in the same database

Found while the search for sharers was being built.

## The cause
[The search for sharers](postgres-sharer-without-a-key.md) needs the row, and an idle connection to ask. A writer that shares the row itself has no lock that names it. And a sharer that waits in the same database cannot be asked.

## What is fixed
If keys have named all the first sharer's locks, the row is one of those that it shares with the writer. Whoever shares all of those is now reported, and the writer's statement waits for it in any case, so the report is true. The test is `a_cycle_through_a_second_sharer_is_broken_although_nothing_names_its_row`, which was the expected failure.

## Why the rest is open
| attempt | result |
| --- | --- |
| Cancel the writer, whose error shows the row | It made false victims |
| After 1 s, make the writer wait in the adapter for every sharer of any row that may be the one | It broke the cycle, but made a victim of a sharer that had only another row. `but_a_sharer_that_is_not_in_the_way_makes_no_victim` forbids that |
| The same for all who cannot be asked, and whose locks in that table no key names | It broke the cycle too. But in the audit's `postgres_stalls_at_busy_rows`, 96 of 419 victims then had no cycle in the audit's record. Without it there were none |

A wider lock thus trades a rare late abort for needless ones in every crowd. Left to try: find the rows that the statement's condition matches, on another connection.

## Tests
`a_cycle_through_a_second_sharer_is_broken_although_either_of_two_rows_may_be_meant` and `a_cycle_through_a_second_sharer_is_broken_although_that_waits_in_the_same_database` are expected to fail.
