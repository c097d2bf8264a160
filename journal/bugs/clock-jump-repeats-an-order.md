---
state: fixed
---
# A jump of the store's clock lets an idempotent request run twice

Found by an independent check.

**How it showed.** The clock was a day ahead for a moment, and another request deleted the key.

**Cause.** Expiry trusted the wall clock.

**Fix.** Each result also has the store's running time, in a value that was empty before. Both must agree.

**Cost.** A restart forgets the time since the newest result, so keys last longer. Recovery walks all results once.

**Test.** `a_jump_of_the_wall_clock_expires_no_result`.
