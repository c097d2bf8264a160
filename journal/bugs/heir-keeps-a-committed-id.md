---
state: fixed
---
# After a Python checkpoint that lost its heir, `resolve` calls the next step committed

Found by an independent check.

**Cause.** The transaction kept the id of the step that had committed.

**Fix.** It gets an id that no daemon issues.

**Test.** `test_a_step_whose_heir_was_lost_has_no_committed_id`.
