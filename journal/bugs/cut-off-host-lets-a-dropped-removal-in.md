# A dropped removal still takes effect through one host that was cut off, and a named service vanishes with its data

Found by an independent check. Open.

**Kind:** loses data.

**Promise:** the changes that need a majority are made one after another, and each is checked against those before it. `fleet remove` gives up a named service only with `--accept-data-loss`.

**Steps:** five hosts, and the service `quay` on host 1. Host 4 is down. `fleet remove 4 --dead --yes` is paused (SIGSTOP) once it has written the decree to its own directory. Host 4 returns. Host 3 is cut off from all but that first operator. A second operator moves `quay` to host 4, which drops the unfinished change, and takes host 1 off the list. The first command wakes. Hosts 0, 1 and 2 refuse its decree, but host 3 takes it. Once the cut heals, the command exits with 0, host 4 is removed, and `service list` says "No service has a name yet".

**Repeated:** 3 of 3 runs. **Control:** without the cut, the removal does not take effect, and `quay` keeps its data.

**Cause:** `claimed_slot` is checked by each host alone, and only for an order (`crates/daemon/src/steward/mod.rs`). `Fleet::deliver` goes on if any one host answers. Gossip then brings the decree to the hosts that refused it, since `Cluster::with` and `fold` (`config/decrees.rs`) still obey two decrees of one slot.

**Test:** this is [a change that has reached only silent hosts](change-on-a-silent-host-returns.md), here by a paused command and a cut. `a_change_that_has_reached_only_a_silent_host_takes_no_effect_after_a_later_one` is expected to fail, and stands for both.
