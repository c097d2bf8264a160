---
state: fixed
---
# A cancelled PostgreSQL statement could abort as `vetoed`

New.

Found by an independent tester of the clients, on real processes.

## How it showed
While an operator cancelled statements, about one abort in four was `vetoed`, with "current transaction is aborted". It should have been `timeout`, which is tried again.

## The cause
The adapter sent two queries of its own together, and took the first error that it saw. If one query fails the next does too, and that error could be seen first.

## The fix
It waits for both, and takes the error that says why. Another such pair went with [the counts of rows](postgres-counts-miss-a-write.md).

## What it costs
Nothing.

## Tests
`an_abort_has_the_reason_of_the_query_that_failed_first`.

## An independent check
On real processes, four owners scanned a table for 30 s while its statements were cancelled. 3,433 committed, and all 54 aborts were a `timeout`.
