---
state: fixed
---
# A read by a row's address took no lock if its statement also inserted there

New.
Found by the independent check of [another fix](postgres-reads-that-no-count-shows.md).

## How it showed
After an unlocked read of a table, an `INSERT` copied one of its rows by `ctid`, and that row stayed free to change.

## The cause
Such a read [shows only in the count of blocks](postgres-reads-that-no-count-shows.md), and the insert was taken to account for those.

## The fix
An insert counts as a read of its table if the statement, any function or policy, or a view or rule that the transaction has used, names `ctid` or runs SQL that is made as it goes.

## What it costs
In a database with such a function or policy, every insert that is not plain locks its table.

## Tests
`so_is_one_that_is_read_beside_an_insert_into_its_table`.

## An independent check
[A name with escapes, and a query run by text search](postgres-address-by-another-spelling.md) still read a row without a lock. That is fixed.
