---
state: fixed
---
# The udev rule waited for a reboot, and probes failed with only IPv6

Found by an independent reading.

## How it showed
Neither was run, since our tests have neither udev nor Kubernetes.

## The cause
Nothing ran `udevadm trigger`. The container served metrics at `0.0.0.0`.

## The fix
The package triggers the rule. The container uses `[::]` if it has IPv6.

## What it costs
Nothing.

## Tests
None shows either fault. The tests of pods run the new script.
