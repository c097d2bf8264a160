---
state: fixed
---
# A statement that had closed a cursor was run again, and one that had only waited beside a cursor was vetoed

New.
Found by the independent check of [another fix](postgres-function-moves-a-cursor.md).

## How it showed
A function fetched from a cursor and closed it, in a statement that turned out to need a table's lock. The second run found no cursor, and if the function caught that, it returned a wrong answer.

And in a database with a function that names `FETCH` or `MOVE`, a writer with an open cursor was vetoed if it waited 250 ms beside a row's sharers.

## The cause
The adapter [looked for open cursors](postgres-function-moves-a-cursor.md) only once it had undone the statement. A closed cursor does not come back then, and a [cancelled](postgres-sharer-without-a-key.md) statement can only be run again or refused.

## The fix
It looks beforehand, in the round trip that makes the savepoint. A statement that may move a cursor is then not run again. None is cancelled any more, since that search was undone.

## What it costs
While a cursor is open, each statement that is not keyed takes one more query, and one that is run again takes none.

## Tests
`nor_one_that_a_function_fetches_from_and_closes` and `a_writer_with_an_open_cursor_is_not_vetoed_for_having_waited`.
