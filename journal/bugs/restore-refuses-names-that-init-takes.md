---
state: fixed
---
# `restore` refused names that do not resolve yet

Found by an independent check.

## How it showed
So a cluster in containers could not be restored.

## The cause
It lacked `--no-lookup`.

## The fix
It has that, and so has `rescue`.

## What it costs
Nothing.

## Tests
`hosts_that_served_metrics_can_be_restored_onto_one_machine_or_onto_unknown_names`.
