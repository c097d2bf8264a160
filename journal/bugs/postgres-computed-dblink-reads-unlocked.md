---
state: fixed
---
# SQL that computes the name of `dblink` or `max_parallel_workers` reads without a lock

Found by an independent check.

## The cause
The adapter found them only by their names, and nothing shows a second session afterwards.

## The fix
In a database that has `dblink`, or a function that asks for workers, a statement that can reach dynamic SQL locks all tables. So does one that reaches a parallel-safe function, and may set something whose name has `parallel` or `workers` in a string. That second rule has no test.

## What it costs
In such a database, dynamic SQL stops all writers. Other databases pay one query for each such statement.

## Tests
`a_second_session_behind_a_computed_name_is_vetoed`.
