---
state: fixed
id: L14
---
# PostgreSQL came back on an old disk, and its service answered from before a commit

L14.
Found by the independent reviews of `7223469`.

## How it showed
The database's directory was put back to an earlier copy. The service read 0 from a row whose commit had been acknowledged, while the other database had 1.

## The cause
The adapter checked only that it was the same database, which an old copy is.

## The fix
Each new connection, and each sweep, looks for [the rows of the last commits](postgres-failover-loses-a-commit.md). If one is neither there nor prepared, nothing is served and nothing is rolled back, until the
right disk returns. `Database::restored_without` gives the loss up, and takes the transaction that the error names, so that it cannot excuse a later one.
A transaction's id or a position in PostgreSQL's log would not have done, since other writers soon carry an old copy past either.

## What it costs
A service whose database was restored stays down until somebody says so. Commits from before this version have no row, and are not missed. Nor are those of an earlier service of the same database.

## Tests
`a_database_on_an_old_disk_gives_no_old_answer`, which extends the first reproducer.

## An independent check
Its test passed again. Another showed that [a successor does not notice an old disk](postgres-successor-on-an-old-disk.md), which is open.
