---
state: open
kind: hang
---
# 400 daemons that share four cores need 10 to 19 s to open after a reboot of all

Found by a benchmark.

## How it showed
400 daemons on four cores needed 10 to 19 s.

## The cause
Each takes [90 to 140 ms of CPU](../wide-starts.md) after a reboot, which is 9 to 14 s of those cores.

## What was tried
Relays cut the links from 288 for each host to 62, and the time from 23 s to 13. Even the 30 ms that a daemon needs in a small fleet would add up to 3 s.

## Tests
`many_hosts_that_share_a_core_serve_five_seconds_after_a_power_loss` is expected to fail. It has 96 simulated hosts on one slow core.
