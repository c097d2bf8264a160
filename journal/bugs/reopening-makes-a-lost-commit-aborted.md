---
state: fixed
---
# After a later `fleet reopen`, `amalgam outcome` again calls a commit aborted that the last resort has lost

Found by an independent check.

**Kind:** wrong answer.

**Promise:** `amalgam outcome` calls a commit "unknown" that the last resort may have lost.

**Steps:** a transaction commits on hosts 1 and 5, and `fleet refound` loses it on host 1. `outcome` says "unknown". Replace the dead hosts. Later two guardians of host 1 die, and `fleet reopen` opens its log. Now `outcome` says "aborted, or changed nothing", although host 5 still has its half.

**Repeated:** 3 of 3 runs. **Control:** with no reopening it stays "unknown".

**Cause, from reading:** `given_up_terms` reads the lost terms from the group's present roster, and a reopening replaces that roster's founding. By the same reading, a second `refound` forgets the terms of the first.

**The fix:** a roster's epoch shows whether there was an earlier last resort. If so, all terms before its latest founding count as possibly lost.

**What it costs:** true aborts of those terms are called unknown too.

**Test:** `a_commit_that_the_last_resort_has_lost_is_called_unknown`.
