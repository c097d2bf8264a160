---
state: fixed
---
# A `service add` that stalls for 30 s puts a standby's own commits out of reach, and its callers read another server's data

Found by an independent check.

**Kind:** loses data (the records stay in the log, but no call reaches them), and wrong answer.

**Promise:** a committed write is seen by every later read. `service add` refuses a standby that has its own data under the server's name.

**Steps:** `shelf` on host 1 has `k = one`. `service add quay --is shelf@1 --standby 2` is paused (SIGSTOP) just before it delivers its decree. After 30 s a plain `shelf` on host 2 commits `k = two`. The command wakes, says that host 2 "runs its own server, with data", and exits with 0. From every host, `get k` at `shelf@2` now answers `one`. A restart of all hosts, or a backup and a restore, changes nothing, and `service add` cannot be undone.

**Repeated:** 4 of 4 runs. **Control:** paused at its first bid, the command drops its change, and `shelf@2` answers `two`.

**Cause:** the name's reservation ends after `RESERVATION_TIME` (`crates/core/src/failover/mod.rs`), but the decree is still taken later. `handle_map` then keeps the server's records, but calls are routed by the map alone. `Fleet::deliver` can also wait up to 60 s for the directory's lock after `reserve_names`, which is twice the reservation (read, not run). The reservation should last until its slot is filled.

**The fix:** the reservation has no time limit. It lasts while the map has the proposal and its slot is empty, and a host that restarts takes it up again from the map.

**Cost:** after an interrupted `service add`, a server of that name does not open on the standby until the next agreed change, such as the same command or `fleet resume HOST`.

**Test:** `a_proposed_standby_commits_nothing_of_its_own_until_the_change_is_dropped`.
