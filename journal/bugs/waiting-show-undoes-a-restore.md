---
state: fixed
---
# A `fleet show --wait` that is waiting while the hosts are restored removes a host again

Found by an independent check.

**Kind:** loses data: it is out of reach until all hosts are restored once more. It is a case that the fix for `fleet show` after a restore misses.

**Promise:** a command that only looks changes nothing. No command spreads a change that only it has, since the hosts may have been restored to undo it.

**Steps:** copy the directories of five stopped hosts, with a store on host 4. Start them, and remove host 4. To undo that, stop host 0, start `fleet show --wait` to see when all is back, stop the others, put all five copies back, and start them. The waiting command gives them the removal, and host 4 stops: "this host has been removed from the cluster".

**Repeated:** 3 of 3 runs. **Control:** if the command begins once all hosts are down, the store answers.

**Cause:** `Fleet::absorb` (`crates/daemon/src/operator/mod.rs`) takes a decree out of `unconfirmed` for the rest of the command, once any host has shown it. Each later round of `Fleet::wait` delivers it, also when no host has it any more. Only a backup starts anew, in `begin_again`.

**The fix:** each round of questions confirms all decrees anew before it passes any on. A command fails if a majority has lost some while it ran.

**What it costs:** a second round whenever a host is behind.

**Test:** `a_command_that_waits_while_the_hosts_are_restored_does_not_bring_their_changes_back`.
