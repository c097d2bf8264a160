---
state: fixed
---
# A reboot started a superseded copy of a host again

Found by an independent reading.

## How it showed
It was not run, since no systemd runs in our tests.

## The cause
`RestartPreventExitStatus` stops only automatic restarts.

## The fix
The unit leaves `/var/lib/amalgam/superseded`, and does not start while that exists.

## What it costs
Nothing.

## Tests
`the_unit_keeps_a_superseded_copy_down_through_a_reboot` runs that command, but not under systemd.
