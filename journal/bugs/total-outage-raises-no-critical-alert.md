---
state: fixed
---
# No critical alert fired when all hosts of a group were down

Found by an independent check.

## How it showed
There were only warnings.

## The cause
A group's series vanish with its last daemon.

## The fix
`AmalgamAllHostsDown` is new. `AmalgamMajorityLost` also counts the groups of hosts that have been down for up to a day.

## What it costs
Nothing.

## Tests
"a total outage" in `deploy/alerts-test.yml`.
The independent check passes too. Debian's Prometheus had to be told where that keeps its config and data.
