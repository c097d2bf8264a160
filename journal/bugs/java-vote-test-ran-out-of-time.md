---
state: fixed
---
# The Java test of dropped votes fails on a loaded machine

Found by CI.

**How it showed.** `logKeepsVoteOnlyUntilItsBranchIsCommitted` waited 60 s for the log to shrink, in vain.

**Cause,** by reading: the test. The next checkpoint is due only after about 900 more votes. The test made one for each poll, and a poll starts a command and sleeps for 20 ms. So it failed whenever a command and a commit took over 46 ms.

**Fix.** It waits for recovery to finish the branch, and then counts votes, not seconds. The log must still fall below 50 records, and now by the 2,000th vote.
