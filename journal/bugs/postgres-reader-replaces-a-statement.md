---
state: fixed
---
# A caller that may only read could write, by replacing one of the adapter's prepared statements

Found by an independent check.

## How it showed
A client with the readers' password ran a `DO` block that prepared an `UPDATE` under the name of its own read by key. Its next read emptied every account, and the vote committed that. A function that falsely calls itself immutable did the same from within a read by key.

## The cause
A read by key locked its row with `FOR SHARE`, which read-only mode forbids. So it did not run in that mode, and only its text kept it from writing. A transaction that seemed to have written nothing ended with `COMMIT`.

## The fix
The adapter now locks a reader's rows by a query of its own, and then runs the reader's text read-only. Parsing is read-only too, since it can run a domain's check. A transaction in which only readers have worked ends with `ROLLBACK`. The one exception is at `SERIALIZABLE` with unlocked reads, where only a commit keeps PostgreSQL's protection, and only if the transaction has no id, and so no change. Code that can replace a statement [is refused](postgres-reader-acts-beyond-read-only.md).

## What it costs
A reader's read by key takes three more round trips. If its key is not a whole number, text or a UUID, it locks the table. A block that merely says `READ ONLY` pays none of this.

## Tests
`a_readers_statement_runs_read_only_however_it_is_locked` and `a_reader_locks_only_its_keys_and_commits_nothing`.
