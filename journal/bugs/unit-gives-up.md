---
state: fixed
id: H20
---
# The unit stopped restarting a daemon that had failed for five seconds

H20.
Found by the independent reviews of `7223469`.

## How it showed
It was found by reading. A cause that passes, such as an address that is not up yet, would have left the host down until somebody started it.

## The cause
The unit kept systemd's limit of five starts in ten seconds, and restarts each second.

## The fix
`StartLimitIntervalSec=0`. The installation guide now also says that a log on another disk needs `RequiresMountsFor=`.

## Tests
`the_unit_never_gives_up_starting_the_daemon` reads the unit. It has not been run under systemd.

## An independent check
Only the test was read, which demands the setting in the section where systemd looks for it. Nothing was run under systemd.
