---
state: fixed
---
# After `fleet accept-loss`, `amalgam outcome` calls an acknowledged commit aborted while another host still has its half

Found by an independent check.

**Kind:** wrong answer.

**Promise:** an aborted transaction has left no trace, and committed means that the owner was told so. After a restore, `outcome` says "unknown" of a commit that may be lost.

**Steps:** eight hosts are in two copysets. Copy hosts 0 to 3, and then commit a transaction from host 1 on hosts 1 and 5. Put the copies back, start all, and run `fleet accept-loss --accept-data-loss`, which says to check for halves of transactions. Host 5 has its half. `amalgam outcome` exits with 0, and says "aborted, or changed nothing", on every host.

**Repeated:** 4 of 4 runs. **Control:** with no restore it says "committed".

**Cause, from reading:** `may_be_lost` comes only from `given_up_terms`, which the last resort sets, and from the cluster's first term. `Comparison::accept_losses` (`crates/core/src/comparison/mod.rs`) knows that the log has lost commits, and skips terms, but records none as given up.

**The fix:** whoever answers for a log that has begun a new generation marks each abort from before the skipped terms as possibly lost.

**What it costs:** true aborts from before the restore are called unknown too.

**Test:** `copies_of_different_times_are_not_served_until_the_operator_accepts_the_loss`.
