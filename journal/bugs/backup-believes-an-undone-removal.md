---
state: fixed
---
# While most hosts are down, `backup` believes a removal that a restore has undone, and its cut restores without that host

Found by an independent check.

**Kind:** loses data.

**Promise:** if `backup` exits with 0, the cut restores whole, with each transaction on all of its hosts. No command spreads a change that only its own `cluster.changes` has.

**Steps:** ten hosts, of which 4 to 9 are at the edge. Commit on hosts 1 and 9, copy all hosts, remove host 9, and restore all in place, as the manual says. `fleet show --wait` says that all is well. The operator's `cluster.changes` keeps the removal until the next change, however long that takes. Now the edge hosts go down, and every log still has its majority. `backup` exits with 0, and says nothing of host 9. `restore` makes a cluster of hosts 0 to 8. Host 9 counts as removed there, so its half of the transaction is out of reach. The live host 9 is sound.

**Repeated:** 3 of 3 runs. **Control:** with two edge hosts up, a majority answers, and the restored cluster has host 9.

**Cause, from reading:** `disown_unconfirmed` (`crates/daemon/src/operator/directory.rs`) keeps unconfirmed decrees in the map while no majority answers. Only `prepare_to_sign` then refuses. `Backup::attempt` signs nothing, and `begin_manifest` writes the hosts' states and the services from that map. So an unconfirmed `service add` would get into a cut too.

**The fix:** no cut is taken while the map has a change that no host confirms.

**What it costs:** in that state there is no backup until a majority answers, or the operator deletes the file as the error says.

**Test:** `no_cut_has_a_change_that_only_the_operators_directory_has`.
