---
state: fixed
---
# Python's `checkpoint` raises an abort although its work has committed

Found by an independent check.

**How it showed.** The owner's daemon was killed during the checkpoint.

**Cause.** The loss of the heir's locks was raised by the checkpoint itself.

**Fix.** It returns, and the next operation raises.

**Cost.** None.

**Test.** `a_checkpoint_that_has_committed_returns_although_its_answer_is_lost`.
