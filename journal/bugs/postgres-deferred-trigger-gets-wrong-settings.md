# A deferred trigger ran under the settings of another call

Found by an independent check. Fixed.

## The cause
All ran at the end, under those of the last statement.

## The fix
A client's settings are applied at its `COMMIT`. If a later call needs others, or a function may have made some, the pending triggers run first.

## What it costs
Such a trigger cannot wait for the later call's rows.

## Tests
`a_deferred_trigger_runs_under_the_settings_of_its_own_commit`.
