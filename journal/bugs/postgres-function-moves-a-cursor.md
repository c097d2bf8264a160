---
state: fixed
---
# A statement that was run again skipped the rows that its function had fetched from a cursor

New.
Found by the independent check of [another fix](postgres-address-by-another-spelling.md).

## How it showed
A handler declared a cursor. A later statement fetched from it in a function, or by `cursor_to_xml`, and also read a table that was not locked yet. It returned the cursor's second row in place of the first.

## The cause
Such a statement is undone and run again under the table's lock, and a cursor does not go back with a savepoint. That was refused only for a statement that begins with `FETCH` or `MOVE`.

## The fix
While a cursor is open, no statement is run again if its text, or any function or view, names `FETCH`, `MOVE` or `cursor_to_xml`. It is vetoed, and the error names the tables to lock first. Deferred triggers are then not tried out either.
What a function does in C, or by SQL that it pieces together, is not looked into.

## What it costs
One more query for each statement that is not keyed, while a cursor is open. In a database with such a function, a transaction that has a cursor open must lock the tables that it will scan by itself.

## Tests
`nor_does_one_that_a_function_fetches_from`. Its second case gets the second row, and fails, if only the statement's text and the views are looked into.

## An independent check
A function that also closed its cursor [still gave a wrong answer](postgres-cursor-looked-for-too-late.md), which is fixed.
