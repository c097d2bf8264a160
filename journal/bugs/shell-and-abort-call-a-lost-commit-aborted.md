---
state: fixed
---
# After a restore or the last resort, the shell's `outcome` and `amalgam abort` still call an acknowledged commit aborted

Found by an independent check.

**Kind:** wrong answer.

**Promise:** an old transaction is called "unknown" unless it has committed in this cluster, and so is a commit that the last resort may have lost.

**Steps:** commit a transaction after a cut, and restore that cut. `amalgam outcome` says "unknown", and exits with 1. The shell's `outcome` says `aborted_or_read_only`. `amalgam abort` says that it "is aborted, or changed nothing", and exits with 0. After `fleet refound` both say the same, of a transaction whose half another host still has.

**Repeated:** 4 of 4 runs after a restore, and 1 of 1 after `refound`. **Control:** of a transaction from before the cut, all three say that it has committed.

**Cause, from reading:** only `ask` in `crates/cli/src/inspect/outcome.rs` calls `Probe::may_have_lost`. The shell and `abort` print the plain outcome.

**The fix:** `abort` uses the words of `outcome`, and exits with 1. The shell goes through the SDK, which calls such a transaction forgotten.

**What it costs:** nothing.

**Test:** `copies_of_different_times_are_not_served_until_the_operator_accepts_the_loss`, for `abort`.
