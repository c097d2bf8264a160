---
state: fixed
---
# A service's list could not be changed after a restore

Found by an independent check.

## How it showed
Each try blamed another operator.

## The cause
The old decrees kept clocks above those of the new map.

## The fix
They are numbered afresh.

## What it costs
Nothing.

## Tests
`the_standbys_of_a_service_can_be_changed_after_a_restore`.
