# A transaction that reads PostgreSQL's catalog or a sequence can see both sides of another's commit

Found by an independent check. Open.

## The cause
Only a superuser may lock the catalog, and sequences are outside transactions altogether.

## Why it is open
[Large objects](postgres-large-objects-are-not-locked.md) got a lock in the adapter, by their counts of scans. Every statement scans the catalog, and so do the adapter's own checks, so those counts cannot show who has read it. Nothing else was tried.

## Tests
`a_reader_of_the_catalog_sees_no_mix` is expected to fail.
