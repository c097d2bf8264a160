---
state: fixed
---
# systemd left a daemon down that SIGHUP had killed

Found by an independent check.

## How it showed
An operator meant SIGHUP as a reload. The daemon died, and the unit would not have started it again.

## The cause
systemd counts a death by SIGHUP, SIGINT or SIGPIPE as a clean end, and the unit restarts only after a failure.

## The fix
The unit lists those signals in `RestartForceExitStatus`.

## Tests
`systemd_starts_a_daemon_again_that_any_signal_has_killed` reads the unit's text. No systemd ran.
