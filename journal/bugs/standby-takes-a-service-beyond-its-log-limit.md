---
state: fixed
---
# A standby whose `log_mib` is below its service's size passes for ready and takes over, and every write then closes the store's connection

Found by an independent check.

**Kind:** hang, and a wrong reason. It takes a `log_mib` that was raised only on the serving host, and a failover.

**Promise:** `service list` shows standbys that are not ready, and one with too little room in its log drops its copy. A transaction whose redo does not fit in `log_mib` aborts as `overload`.

**Steps:** a store of 12 MB on host 1 has standbys 2 and 3. Host 2 has `log_mib = 8`. `service list` finds nothing wrong. Kill host 1. Host 2 takes over, although host 3 has room. Reads work, but every write, even a delete, aborts as `failure`: `"kv" on host 2 has gone`. The store is closed and recovers about 30 times in 15 s. `service list` still exits with 0, and host 3 does not take over.

**Repeated:** 3 of 3 runs. **Control:** with the default limit, the delete commits.

**Cause:** `fits` in `crates/core/src/failover/transfer/import.rs` looks only at the disks' room, and not at `log_mib`. And `judge` in `crates/daemon/src/guard/judge.rs` expels a server that is over a sixteenth beyond its limit at any redo. From reading, lowering `log_mib` under a store does that too.

**The fix:** a copy fits only within the standby's `log_mib` too. Lowering that limit under a running store was not changed.

**What it costs:** nothing.

**Test:** `a_standby_whose_log_limit_is_too_low_for_the_service_is_not_ready`.
