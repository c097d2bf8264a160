---
state: fixed
---
# A plan that its owner has abandoned commits after its timeout

Found by an independent check.

**How it showed.** The daemon was paused for 2.5 s as a plan with a timeout of 3 s was sent. The owner stopped waiting, and the plan committed 4.9 s after it was sent.

**Cause.** The daemon counts a timeout from when it reads the request. An ordinary owner does not ask to commit after its own deadline, but a plan asks at its start.

**Fix.** An SDK that stops waiting for a plan sends `Cancel`, and the daemon heeds that until the decision. To send the time that is left with the request to commit would have failed in the same way, if that request was read late.

**Test.** `a_plan_that_its_owner_cancels_after_asking_to_commit_aborts_unless_it_is_decided`, `a_plan_that_its_remote_owner_abandons_after_asking_to_commit_aborts`, `a_plan_that_is_dropped_after_its_request_to_commit_is_cancelled`, and its twin in Python's `test_giving_way.py`.
