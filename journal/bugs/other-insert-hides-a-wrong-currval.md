---
state: fixed
---
# A PostgreSQL function that inserts into one table and then reads another's currval can get the number of an undone statement, and commit it.

Found by an independent check.

## How it showed
A transaction inserted task 1. It called a function that wrote an audit row, read `currval('tasks_id_seq')`, and inserted a task from a table that was not locked yet. The function got 2. The same held for `lastval`.

## The cause
A function was exempt from the check if its text had an insert before its first `currval`.

## The fix
The exemption is gone. The adapter notes which values each undone trial has changed. Before a statement whose code could ask for one, it runs `DISCARD SEQUENCES`. PostgreSQL then answers code that draws its own number, and fails code that does not. That error becomes the veto which recommends `RETURNING`.

## What it costs
After a transaction's first write, each statement that names no key reads the session's numbers. A table whose default calls `currval` is no longer written by key.

## Tests
`an_insert_into_another_table_hides_no_wrong_currval` and `a_function_that_inserts_gets_no_wrong_lastval_of_its_caller`.
