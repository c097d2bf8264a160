---
state: fixed
---
# A PostgreSQL reader saw a function from before a migration, and rows from after it

Found by an independent check.

## How it showed
A migration replaces a function, and updates the rows that go with it. A reader calls the function before that, reads a row afterwards, and commits. And two transactions that each ran `DROP TABLE IF EXISTS` for the other's new table both committed.

## The cause
PostgreSQL locks no function that it runs, and no name that it does not find. The adapter locked the catalog only for statements that name it.

## The fix
A statement that can reach a function of the user's shares one claim on them all. A transaction that replaces or drops one waits for that claim, and takes it as it commits. Definitions with `IF EXISTS` or `IF NOT EXISTS` take turns at another.

## What it costs
To replace a function now waits for all open transactions that have used any. If it meets one only as a joined transaction commits, it has [the votes' 3 s](postgres-deferred-wait-times-out.md).

## Tests
`a_migration_waits_for_those_who_have_relied_on_what_it_changes`.
