---
state: fixed
---
# A busy gateway says that a sound request was wrong

Found by an independent check.

**How it showed.** 7 of 40 calls got 400.

**Cause.** Every refusal by the daemon became `refused`.

**Fix.** One at a limit is `unavailable`.

**Cost.** None.

**Test.** `a_sound_call_that_meets_the_daemons_limit_is_not_called_wrong`.
