---
state: fixed
---
# While only a host that has missed a change answers, `fleet show` gives each group's first roster as its present one, with hosts that have been removed.

Found by an independent check.

**Kind:** other.

**Promise:** `fleet show` says which hosts hold each log's replicas.

**Steps:** Seven hosts have four replicas each. Host 6 is down while its guardian, host 2, is removed. All others stop, and host 6 starts. `fleet show --json` exits with 1, and says that log 6 is on hosts 6, 2, 3 and 0. It is on 6, 4, 3 and 0. In an outage, that points an operator to the wrong disks.

**Repeats:** 2 of 2 runs at 833244e9. It passes at f5844a5e, so a fix caused it.

**Control:** one up-to-date host stays running. That passes.

**Cause:** `absorb` in `operator/mod.rs` ignores the rosters of a host that lacks decrees, and the command no longer gives it those that only the directory has. With no roster heard, the report falls back on epoch 0.

**Fix:** While the directory has decrees that no answering host has, the report takes the rosters of its seals and reopenings, where those are later than any that it has heard. No decree rests on them. A move since the last seal is known only to the hosts that saw it, so it shows only once one of those answers, as at f5844a5e.

**Cost:** None for hosts. Only the report changes.

**Test:** `the_sealed_rosters_are_shown_while_only_a_host_that_missed_a_removal_answers`.
