---
state: fixed
---
# An insert that might do nothing lost its place in the queue for its table

New.
Found by the audit.

## How it showed
In the audit an `INSERT .. ON CONFLICT DO NOTHING` waited 10 s for its table, until its deadline, while reads that had come later locked that table and committed.

## The cause
It queued to write, ran, was found to have read, and was undone. That gave up its lock, so it queued again behind all who had come since.

## The fix
Such an insert, if it is otherwise plain and its table has a unique key, takes the table's lock before it runs. [Other writers](postgres-writer-queues-twice.md) have a fix of their own.

## What it costs
Two looks at the catalog, in place of a run that was undone.

## Tests
`an_insert_that_may_do_nothing_keeps_its_place_in_the_queue_for_its_table`.

## An independent check
By reading, the early lock is the one that the trial would have led to, unless the table's only unique key is partial. It is now taken like any other, so that it gives way to an earlier writer, and its test still passes.
