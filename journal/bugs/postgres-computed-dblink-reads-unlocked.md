# SQL that computes the name of `dblink` or `max_parallel_workers` reads without a lock

Found by an independent check. Open.

## The cause
The adapter finds them by their names in statements and stored code. It cannot see into C either.

## Why it is open
The like [was fixed for `NOTIFY`](postgres-computed-notify-escapes.md), where a prepare shows the truth. Nothing shows a second session afterwards. To veto all dynamic SQL would refuse ordinary functions, and was not built.

## Tests
`a_second_session_behind_a_computed_name_is_vetoed` is expected to fail.
