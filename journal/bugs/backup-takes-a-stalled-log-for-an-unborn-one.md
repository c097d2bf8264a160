---
state: fixed
---
# If the guardians of an added host lose their disks while it is down, `backup` exits with 0 and takes a cut without that host's data

Found by an independent check.

**Kind:** loses data.

**Promise:** a cut has each transaction on all of its hosts or on none, and there is no cut while a log has no majority. If `backup` exits with 0, the cut restores whole.

**Steps:** make a cluster with two replicas, `fleet add` host 4, and commit one transaction on hosts 1 and 4. Stop host 4, whose disk stays sound. Start its one guardian with an empty `log/`. `backup` exits with 0, and says "Guardians stood in for host 4". Restored, host 1 has the commit, and host 4 is empty. The live cluster has lost nothing once host 4 is back. Such a cut counts as whole, so `--keep` deletes the good ones before it. With more replicas, all guardians must lose their disks at once, and the other logs must have been opened again. That was not run: with three replicas on four founders another log stalls, and with four, disks that are replaced one by one are rebuilt.

**Repeated:** 3 of 3 runs. **Control:** if the guardian only restarts, there is no cut.

**Cause, from reading:** `Backup::arm` (`crates/daemon/src/operator/backup/mod.rs`) excuses a host by `has_left_no_trace`, which also holds if its guardians have lost their disks. `add` and `replace` tell the two apart with `has_surely_never_started`.

**The fix:** an empty replica may be a lost one, so a host passes for unstarted only if more of its guardians answer than have such a replica, or three do. A cut is also spoiled if any of its logs has seen that host.

**What it costs:** with two or three replicas, a host that has never started stops backups once all its guardians have restarted. The error says to start it or remove it.

**Test:** `an_added_host_whose_guardian_has_lost_its_disk_does_not_pass_for_empty`.
