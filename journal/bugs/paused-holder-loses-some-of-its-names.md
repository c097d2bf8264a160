---
state: open
kind: hang
note: >
  Stop one of the two copies.
---
# Two copies of a program with several names can each get some, if the running one is paused for over 3 s while its daemon restarts

Found by reading, with [the fix for a holder that is not paused](spare-splits-a-programs-pools.md). It has not been reproduced.

**Cause.** A waiting process holds back for 3 s, and then both copies ask for each name in a race. A copy that starts while the daemon is away does not hold back at all. A Java program that needs two pools then commits in neither copy.

**Why it is open.** The daemon does not know which names belong together. A fix needs one request for all of a program's names, and was not tried.

**Test.** None yet.
