---
state: fixed
---
# A backup that stalls while a host is added takes a cut without that host, with half of an acknowledged transaction

Found by an independent check.

**Kind:** loses data.

**Promise:** a cut has each transaction on all of its hosts or on none, and every transaction that was told "committed" before the cut's time. A pause may cost time, but never a right answer.

**Steps:** `amalgam backup --every 2s` runs. The vault's disk hangs while the command stores a config. Meanwhile `fleet add` adds host 4, and a transaction writes to hosts 0 and 4. Two seconds later the disk goes on. The command reports a cut whose time is 2 s after that commit, and `backup verify` calls it intact. The restored cluster has the write on host 0, and no host 4. By the code, any pause of the command between its canvass and `Arm` does the same.

**Repeated:** 3 of 3 runs. **Control:** without the hang, the first cut after the commit has it on both hosts.

**Cause:** `Backup::attempt` (`crates/daemon/src/operator/backup/mod.rs`) takes the set of hosts from the canvass before it, reads the clock later, and never checks the map again. A host that is not armed spoils the cut only if it sends a message in the few milliseconds between `Arm` and `Take`. `Ledgers::inconsistency` passes over watermarks of a host that has no ledger in the cut, and `forget_hosts_from` drops that host's parts at the restore. The attempt could be spoiled if the map has changed by the time of `Confirm`.

**The fix:** after the hosts have confirmed the cut, the command asks them for the map again. Any change spoils the attempt.

**What it costs:** one more round to all hosts for each cut.

**Test:** `a_backup_that_has_stalled_takes_in_a_host_that_was_added_meanwhile`.
