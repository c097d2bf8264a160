---
state: fixed
---
# A statement that failed after a handler's own savepoint freed its locks unnoticed

New.
Found by the independent check of [another fix](postgres-ended-session-shows-a-mix.md).

## How it showed
A handler ran `SAVEPOINT`, read a row, and later ran an unlocked statement that failed. The error was slow on that connection. A writer changed the row and another on a second host, and committed.
The reader's owner was then handed the second row's new value.

## The cause
PostgreSQL frees the locks of the savepoint in which an error occurs, and the transaction still counts as running. So [the writer's look for lost locks](postgres-ended-session-shows-a-mix.md) found none.

## The fix
A handler's `SAVEPOINT` and `RELEASE` are parsed and not run. It may not roll back to one, so they had no other effect. An error now frees either its own statement's locks, or all of them, which a writer sees.

## What it costs
To release a savepoint that was never made is no longer an error.

## Tests
`so_is_one_whose_statement_failed_after_a_savepoint_of_its_own`.

## An independent check
Its test passed again. By reading, no comment hides the word, and a handler has no other way to a savepoint that outlasts its statement.
