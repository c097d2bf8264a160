---
state: fixed
---
# The gateway takes equal calls in turn for a repeat, if others run beside them

Found by an independent check.

It demanded a count equal to its own between the two, which parallel loops never show. A higher count than the first call's now suffices, and the commit must count every answer.

**Test.** `a_commit_needs_every_answer_after_a_rejection_or_after_equal_requests`.
