---
state: fixed
---
# A caller that may only read could set a sequence, notify, and end other sessions

It was a known limit, and an independent check showed it.

## How it showed
On PostgreSQL 15, a `DO` block reset `transaction_read_only` and set a sequence back. On every version, `pg_terminate_backend` ended another session of the role. The manual only warned of both.

## The cause
Read-only mode allows those, and no rollback undoes them. The adapter looked for three words in the statement's own text.

## The fix
Before a reader's statement runs, the adapter follows its names through functions, views and policies. It refuses the statement if that code can signal, notify, prepare, leave the mode or act on the server, or if it cannot read all of the code. A lesser role would not do, since any statement can say `RESET ROLE`.

## What it costs
Readers lose dynamic SQL whose text is not a constant, volatile functions in C, and functions in languages such as Python. A reader's statement that is not simple takes two or more further lookups in the catalog.

## Tests
`a_reader_cannot_reach_what_read_only_mode_allows`.
