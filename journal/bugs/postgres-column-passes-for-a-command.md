---
state: fixed
---
# A reader could not call a function that had a variable or a column named `load`, `copy` or `cluster`

Found by an independent check, before any release had it.

## How it showed
A function that said `load := 3`, or `CASE .. THEN load ELSE cluster END`, was vetoed for running `LOAD`.

## The cause
[The check of a reader's code](postgres-reader-acts-beyond-read-only.md) took each word after `BEGIN`, `THEN` or `ELSE` for a command.

## The fix
A word is no command if what follows cannot follow one: most signs, `ELSE`, `END` or `WHEN`.

## What it costs
Nothing.

## Tests
`a_variable_or_a_column_is_no_command`.
