---
state: fixed
---
# A stalled removal that another command has declared dropped still takes effect, and a named service vanishes with its data

Found by an independent check.

**Kind:** loses data.

**Promise:** the changes that need a majority are made one after another, and each is checked against those before it. `fleet remove` gives up a named service only with `--accept-data-loss`.

**Steps:** five hosts, and the service `quay` on host 1. Host 4 is down. `fleet remove 4 --dead --yes` is paused (SIGSTOP) once it has written the decree to its own directory. Host 4 returns. A second operator moves `quay` there, is told "an unfinished change is dropped", and takes host 1 off the list. The first command wakes, removes host 4, which is running, and exits with 0. No host runs `quay`, and `service list` says "No service has a name yet".

**Repeated:** 3 of 3 runs. **Control:** paused at its first bid, the removal fails with "host 4 is not dead".

**Cause:** `Fleet::fill` (`crates/daemon/src/operator/agreement.rs`) signs a blank for a slot whose proposal is already chosen. Nothing keeps a second decree out of a slot: `Cluster::with` and `fold` (`config/decrees.rs`) take both. So the hosts obey the removal, although all later slots were checked against the blank.

**The fix:** a command names the slot when it delivers its decree, and a host refuses if another decree has that. Hosts that [have missed the other](change-on-a-silent-host-returns.md), or run 0.2.0, do not.

**What it costs:** nothing.

**Test:** `a_change_that_another_command_has_dropped_is_refused_when_its_own_goes_on`.
