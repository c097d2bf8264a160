---
state: fixed
---
# With five replicas the alerts came one failure too late

Found by an independent check.

## How it showed
Nothing committed, and the alert called the group at risk.

## The cause
The rules took three for the quorum, and a force needs four.

## The fix
The daemon exports `amalgam_group_quorum`.

## What it costs
Nothing.

## Tests
"five replicas need four" in `deploy/alerts-test.yml`.
The independent check passes too. Debian's Prometheus had to be told where that keeps its config and data.
