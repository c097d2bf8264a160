---
state: fixed
---
# A backup was silent about a PostgreSQL adapter that makes no restore points

Found by an independent check.

## How it showed
It exited with 0.

## The cause
An adapter of an earlier release does not say that it has a database.

## The fix
The command knows it by the header in its records, and fails.

## What it costs
It reads the records of servers without the coordinator log once more.

## Tests
`an_adapter_that_marks_no_cuts_fails_the_backup`.
