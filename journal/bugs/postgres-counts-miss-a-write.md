---
state: fixed
---
# Half a call committed when PostgreSQL's counts missed its write

New.

Found by an independent tester of the clients, on real processes. An attempt to [let a reader reject](postgres-reader-cannot-reject.md) had brought it in.

## How it showed
A handler wrote and rejected, and its transaction went on and committed the write. Meanwhile another session had added the partition that took the row, or had dropped an unrelated table. A superuser could also turn `track_counts` off.

## The cause
The adapter compared two sums of changed rows over the tables that the transaction could see. A table that is newer than its snapshot is in neither, and one that is dropped takes its count with it.

## The fix
That attempt is undone. A part that has an id and has run a statement that may write is taken to have written.

## What it costs
A handler that has only locked rows is again vetoed in some cases if it rejects.

## Tests
`nor_one_that_has_written_to_a_table_that_is_newer_than_its_snapshot`.

## An independent check
On real processes, the reproducer was vetoed in all ten cases. So were 154 of 156 ways to write and then reject. The other two only declare a cursor `WITH HOLD`, and wrote nothing.
Another 105 sequences of statements, locked and unlocked, each ended once in a commit and once in a rejection. None committed a write of a rejected or aborted call.
