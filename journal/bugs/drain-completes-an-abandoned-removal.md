---
state: fixed
---
# `fleet drain` of another host, or `fleet resume`, silently completes an abandoned removal, and puts later commits out of reach

Found by an independent check.

**Kind:** loses data. It is new since `f5844a5e`.

**Promise:** no command puts committed data out of reach unless its own flag says so. An interrupted change is completed only "unless it has become unsafe".

**Steps:** six hosts, four replicas, a store on host 4. Host 4 is down. `fleet remove 4 --dead --yes` gets Ctrl-C after its second bid. Host 4 starts again, `fleet show --wait` says "All is well", and the store confirms a new commit. Later host 4 is stopped for a restart, and the operator runs `fleet drain 2`. That exits with 0, says nothing of a removal, and has removed host 4 for ever. There is no limit on the time in between.

In a variant the host stays alive. `fleet remove 4 --yes` is interrupted at the same step, and the operator takes it back with `fleet resume 4`. That command removes the host, and then fails with "host 4 has been removed".

**Repeated:** 3 of 3 runs of each. **Control:** interrupted one bid earlier, both are right.

**Cause:** `Fleet::fill` (`crates/daemon/src/operator/agreement.rs`) delivers whichever proposal has won the slot, however old, and does not say so. `clear_the_way` checks a removal with `accepts_loss: true`, and with `is_dead` true for any host that does not answer just then, whatever flags the first command had. No command shows the waiting change. By the code, a waiting `Closed`, or a service's list (`check_list` is not run again), is completed in the same way, and a command that fails for lack of a majority after its second bid leaves the same trap.

**The fix:** no command delivers another's proposal. It waits 10 s, and then [drops it](../agreeing-on-changes.md). A command checks its own again with its own flags.

**What it costs:** 10 s for the next change after such an interruption.

**Test:** `no_command_completes_a_removal_that_another_has_left_unfinished`.
