---
state: fixed
---
# A restored cluster counts every host that was ever removed as silent

Found by an independent check.

**Kind:** other: a broken promise, with an ordinary fault.

**Promise:** `fleet add`, `reopen` and `refound` need most of the fleet: those that answer outnumber the rest by two. A removed host counts as silent only until a seal, which `remove` makes itself.

**Steps:** remove one of five hosts, take a backup, and restore it. `fleet show` is content. One of the four hosts dies. `fleet add` fails with "only 3 of 5 do". By the code, `reopen`, `refound` and the seal of `rotate` fail the same check.

**Repeated:** 3 of 3 runs. **Control:** the original cluster adds a host beside the same dead one.

**Cause:** `Remains::removals` (`crates/daemon/src/setup/rescue.rs`) signs each removal again, but no seal. So `Cluster::gone_since_seal` names them all, and `ensure_majority` counts them as missing. `rescue` shares the code.

**The fix:** the founding signs a seal after the removals.

**What it costs:** nothing.

**Test:** `a_restored_fleet_does_not_count_a_removed_host_as_silent`.
