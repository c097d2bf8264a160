---
state: fixed
---
# A standby whose `log_mib` is too low for its service can take over after its own restart, and then refuses all writes until the service is moved

Found by an independent check, on real processes.

## How it showed
A store of 24 MB had a standby with `log_mib = 32`, which rightly was not ready. Both daemons were killed, and the standby's came back first. It took over, and refused every write, also once the other host was back. Nothing is lost, and `service move` or a higher limit ends it.

## The cause
A standby [needs room for a checkpoint](standby-with-half-the-limit-takes-over.md) only if its limit is lower than the serving host's. It hears that limit from that host, and keeps it only in memory.

## The fix
Each copy names the limit of the host that gave it its number, and a claim reads it there. A host whose limit changes gives its copy a new number, as it does for a change of the list.
To ask for that room always would keep a full store from failing over between hosts with the same limit.

## What it costs
One force for each service, when the limit changes or an upgrade to protocol 12 is finalized. Until then, only a standby that has heard the serving host knows its limit.

## Tests
`a_standby_whose_log_limit_is_too_low_does_not_take_over_after_its_restart`.
