---
state: fixed
---
# The simulator said that a host with an abandoned learner keeps too much

Found by the simulator, with seed 1216 at `00e97f0a`, after a change in the order of messages.

## How it showed
At rest, a host kept 43,008 bytes on its disk, where the judge `Rest` allowed 40,793.

## The cause
The judge was wrong. It allows three times what is live, and 16 segments. A move to that host had been abandoned, so its learner never heard that its last 51 entries had committed.
A replica must keep such entries, and these took 5,217 bytes. But the judge counted only the learner's ledger as live.

## The fix
The judge counts a learner's unapplied entries as live. Those of a replica with a seat still do not count, since it must have none at rest. The quotas of disks are as they were.

## Tests
The seed passes.
