---
state: fixed
---
# A checkpoint drops the counter that an earlier jar has logged, so a restored database is accepted

Found by an independent check, from reading the code, and reproduced by its test.

**How it showed.** A program of 1b8ef2bc is upgraded while its database is refused or away. After a checkpoint and a restart, the pool takes any counter, even one that lacks commits.

**Cause.** `Votes::checkpoint` wrote the last step again, but not the earlier release's counter, which stands in until the first step.

**Fix.** It writes whichever it has. That costs nothing.

**Test.** `a_checkpoint_keeps_the_counter_of_an_earlier_release`.
