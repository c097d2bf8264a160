---
state: fixed
---
# Overlapping calls of one transaction lost an update of a PostgreSQL row whose key was generated

Suspected by an independent check, from reading, and then reproduced.

## How it showed
One call finds a row absent, or scans its table. Another inserts that row with a key that PostgreSQL draws. The first then overwrites it by its key, and nothing is vetoed.
The same happened the other way round: a call inserts with `RETURNING`, another updates the new row, and the first overwrites that.

## The cause
The adapter does not learn such a key, and assumed that no other call names it.

## The fix
Before an `UPDATE` or `DELETE` by key that could meet such a row, the adapter asks PostgreSQL whether the transaction itself has written the rows that it names. Only older rows, and those that it knows by their keys, pass.

To veto every such update would have been shorter. But an ORM scans and then updates by key, and a call beside it often inserts.

An independent check found that an earlier `UPDATE` which listed the key, while no row had it, made it pass for known. Only a statement that has written all its keys now counts.

## What it costs
Four more round trips for such a statement, only where calls overlap and the transaction has inserted a row with an unknown key. A caller that has scanned a table must read its nested call's new row by key before it updates that.

## Tests
`calls_that_overlap_lose_no_update_of_a_row_whose_key_was_generated`.
