---
state: fixed
---
# One restart on a new binary stranded a host

Found on real daemons.

A daemon converted its log as it started, before it had met any peer. The old peers refused its protocol, and the old binary refused its log.

It now [writes nothing until every host is ready](../upgrade-gate.md).

## Tests
`no_log_is_converted_until_every_host_runs_the_new_version`, and the others in `upgrade.rs`.
