---
state: fixed
---
# A notification in a function, view or rule was sent before its transaction was decided

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
A transaction that wrote no row notified through one of those. It committed in PostgreSQL at its read-only vote, whatever became of it afterwards.

## The cause
A notification gives a transaction no id, and the adapter looked for the word only in the statements.

## The fix
If a reader ran a statement that is not plain, its vote looks for the word in the database's functions, and in the views and rules that it used. If it is there, the reader is prepared and finished at once.
PostgreSQL refuses that if it has really notified, which is a veto. A function that is written in C, or that puts the word together, is not seen through.

## What it costs
One more round trip at such a reader's vote. If a function has that word, also two forces, and then a reader of a temporary or foreign table is vetoed, since it cannot be prepared.

## Tests
`a_notification_is_vetoed_wherever_it_hides`.

## An independent check
By reading only, also for a crash or a sweep of the janitor between the reader's `PREPARE` and its end. Nothing was found.
