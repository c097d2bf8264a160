---
state: fixed
---
# A `set_config` that did not run made a `SET LOCAL ROLE` last for the session

Found by an independent check.

## The cause
The proxy read the setting back after the statement, and kept whatever it found.

## The fix
It does that only if the call is sure to have run, or the value has changed. If it cannot tell, and it matters, it refuses the statement.

## What it costs
One more query before a `set_config` under a condition.

## Tests
`a_set_config_that_does_not_run_makes_no_local_role_last`.
