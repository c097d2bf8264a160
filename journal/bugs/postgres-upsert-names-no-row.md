---
state: fixed
---
# A cycle through a row's second sharer stood if its writer was an upsert, or its table had a trigger

New.

Found by an independent tester of the clients, on real processes.

## How it showed
Two transactions read a row by its key. A third wrote it by the same key, with `INSERT .. ON CONFLICT DO UPDATE` or in a table with a trigger. A cycle through the second reader stood until a deadline.

## The cause
The adapter [named a writer's row for the detector](postgres-second-sharer.md) only if the statement was keyed. An insert had no key, and a trigger may read anything.

## The fix
Both now name the row that they lock first. Their locks are as before. A trigger for a whole statement, or one before an upsert's insert, may wait elsewhere without that row being wanted, so with those no row is named.

## What it costs
One more query of the catalog for such a statement, and two for an upsert that does not name its columns.

## Tests
`and_if_the_writer_is_an_upsert_or_its_table_has_a_trigger`. `but_a_trigger_that_leads_its_writer_elsewhere_makes_no_victim` guards the exceptions.

## An independent check
On real processes, the first reproducer's five cycles were broken within 0.2 s. Ten owners then took rows in one order in two databases, by shared reads, updates and upserts, in tables with and without triggers.
There was no victim in 1,761 transactions, nor in 1,930 with unlocked reads. With a deferred trigger and locked reads there were deadlocks, as there were before the fix, and PostgreSQL's own detector found some of them. Nothing was found against the fix.
