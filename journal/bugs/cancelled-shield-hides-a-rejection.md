---
state: fixed
---
# On Python 3.14, a transaction commits without a rejected call behind a cancelled `shield`

Found by following the lead of an independent check.

**Cause.** A task whose error nobody has taken vetoes the commit. In 3.14 a cancelled `shield` takes that error itself, only to log it. So work that gave up on `wait_for(shield(..))` committed its other half.

**Fix.** The package removes that callback from the tasks that have worked for a transaction.

**Cost.** It rests on a private name of asyncio. The error shows in the veto, and not in the loop's log.

**Test.** `test_a_rejection_behind_a_cancelled_shield_vetoes_the_commit`. It was seen to fail on 3.14.8. On 3.11 it passes without the fix.
