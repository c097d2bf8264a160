---
state: fixed
---
# If a running host cannot store a change to the fleet, `backup` calls it down, takes an outdated config and exits with 0

Found by an independent check.

**Kind:** other.

**Promise:** if a running host's config cannot be read, the cut is kept, but the command exits with 1.

**Steps:** change host 1's `[access]`, and reload it. The disk under its directory hangs, and a `fleet` command changes the map, so the host refuses orders. `backup` says that the host "has not given its config (it is down)", puts the operator's older copy into the cut, and exits with 0.

**Repeated:** 2 of 2 runs. **Control:** with no change to the fleet, the cut has the present config.

**Cause, from reading:** `fetch_configs` (`crates/daemon/src/operator/configs.rs`) asks only the hosts that have answered. One that refuses is not among its failures, so `lacks_a_config` stays false.

**The fix:** every host that runs is asked, so a refusal counts as a failure.

**What it costs:** nothing.

**Test:** `a_cut_is_not_whole_without_the_config_of_a_host_that_refuses_orders`.
