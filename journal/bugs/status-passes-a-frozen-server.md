---
state: open
kind: hang
note: >
  Its calls time out meanwhile. Give the service a standby, or have your monitor make a call.
---
# `status` passes a server whose process has frozen after it began to take calls

Found by an independent check, on real processes.

## How it showed
A service's only process was paused. Each call timed out, but `status`, `services` and `service list` exited with 0.

## The cause
A server counts as `running` while its connection is open. Only a standby acts on a process that has stopped answering.

## The fix
None yet. Failover's watchdog has a sound test: the process owes an answer for a transaction that has ended, and gives none at all for 5 s. But it watches only named services, and tells only their standbys. It would have to watch every server, with a timer of its own, and report to `services`. The test below would then wait for that.

## Tests
`status_fails_while_a_running_server_is_frozen` is expected to fail.
