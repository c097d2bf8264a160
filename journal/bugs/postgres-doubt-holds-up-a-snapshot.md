---
state: open
kind: hang
---
# A transaction in doubt holds up unlocked PostgreSQL statements at `REPEATABLE READ`, and all statements if it has changed the catalog

Left by [the fix for other statements](postgres-doubt-holds-up-other-tables.md).

## Why it is open
Its owner may have been told of a commit, so nothing may miss it. A transaction's first query at `REPEATABLE READ` takes the snapshot for all later ones. In one history those read the rows in doubt, and in the other they do not. The first query is the same in both.

Every statement reads the catalog. And one that moves a cursor or may use `dblink` cannot be tried and undone, so its tables are not known. Deferred triggers under `with_unlocked_reads` could be, and are not yet.

## Tests
`a_transaction_in_doubt_holds_up_no_snapshot_of_other_rows` is expected to fail.
