---
state: fixed
---
# A transaction that reads PostgreSQL's catalog or a sequence can see both sides of another's commit

Found by an independent check.

## The cause
Only a superuser may lock the catalog. Every statement scans it, so its counts cannot show who has read it.

## The fix
It has one lock in the adapter. A statement shares that if it, or any code in its reach, names a catalog or a function that reads one, or if it reads a sequence as a table. Whoever writes the catalog waits for those.

Sessions that bypass the adapter do not wait. `nextval` is no part of any commit, so a sequence's `last_value` still moves.

## What it costs
A migration waits for open transactions that have read the catalog, as drivers do to look up a type. They wait for its commit.

## Tests
`a_reader_of_the_catalog_sees_no_mix` and `only_readers_of_the_catalog_or_of_a_sequence_hold_up_a_migration`.
