---
state: fixed
---
# `retire` on a new standby deleted the service's data

Found by an independent check.

## How it showed
The command counted as a process of the service, took it over, and deleted all its records.

## The cause
The guard read only the ledger, which knows nothing of a service before its first yield or import.

## The fix
The guard also reads the map.

## What it costs
Nothing.

## Tests
`retire_is_refused_on_a_host_that_has_just_become_a_standby`.
