---
state: fixed
---
# A transaction could see a row that a bypassing session had added to its set and later removed, and still commit

It was a known limit, and an independent check showed it.

## How it showed
It found no invoice of a customer. It then read such an invoice by key, in a savepoint that it rolled back, and the other session deleted that before the vote.

## The cause
Only the vote looked for such rows. That is enough for a row that stays locked, but `ROLLBACK TO` frees one, and an aggregate or a join locks none itself.

## The fix
The adapter also looks before each `ROLLBACK TO`, and after each statement that does not lock the rows that it sees. [One case is left](postgres-outside-row-comes-and-goes.md).

## What it costs
One query for each table of a join or an aggregate in which the transaction has a set or an absent key.

## Tests
`an_outside_row_that_is_seen_in_a_savepoint_aborts_its_reader` and `an_outside_row_that_is_seen_without_a_lock_aborts_its_reader`.
