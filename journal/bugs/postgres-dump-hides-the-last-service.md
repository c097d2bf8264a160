---
state: fixed
---
# After a dump was loaded, the first service of a database passed for its last

New.
Found by the independent check of [another fix](postgres-former-service-needs-no-word.md).

## How it showed
A database that had changed hands was dumped and loaded again. Its present service was then refused until it was vouched for once more. And if it had changed hands under an earlier version, the former service was let in unasked.

## The cause
[The latest row says whose the database is](postgres-former-service-needs-no-word.md), by the age of its transaction. One transaction loads all rows, so the first on the disk was taken.

## The fix
Among rows of one age the heir's counts, and otherwise any other service's.

## What it costs
A service that took over under an earlier version is no heir, so it needs `Database::taken_over_from` once after such a load.

## Tests
`nor_after_the_database_was_loaded_from_a_dump` and `an_heir_need_not_take_over_again_a_database_that_was_loaded_from_a_dump`. They write the rows anew in one transaction, and do not run `pg_dump`.

## An independent check
A dump of single inserts gives the rows their order on the disk as their ages. With the heir's row deleted and the first service's made the youngest, that service was kept out only by [the mark in its log](postgres-predecessor-on-an-old-disk.md).
So after a move under an earlier version, which left neither, the former name must be retired.
