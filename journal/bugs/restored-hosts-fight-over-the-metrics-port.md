---
state: fixed
---
# Hosts that were restored onto one machine shared a metrics port

Found by an independent check.

## How it showed
Three of four daemons exited.

## The cause
Each kept its port.

## The fix
Only the first keeps it, and the command says so.

## What it costs
Nothing.

## Tests
`hosts_that_served_metrics_can_be_restored_onto_one_machine_or_onto_unknown_names`.
