---
state: fixed
---
# The gateway commits although its client has not read a call's rejection

Found by an independent check.

Only a rejection after the request to commit was noticed. After any rejection, a commit or reply must now count every answer. A client that commits beside a call may then be vetoed.

**Test.** `a_commit_needs_every_answer_after_a_rejection_or_after_equal_requests`.
