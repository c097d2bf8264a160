---
state: fixed
---
# A deferred trigger ran under the settings of another call

Found by an independent check.

## The cause
All ran at the end, under those of the last statement.

## The fix
A client's settings are applied at its `COMMIT`. Those that stored code may depend on are noted when a call has left a trigger, and put back for the end. Our first fix ran the triggers early instead, which [let a broken rule commit](deferred-trigger-runs-before-later-calls.md).

## What it costs
Two calls that both leave triggers are vetoed if they differ in those settings.

## Tests
`a_deferred_trigger_runs_under_the_settings_of_its_own_commit`.
