---
state: fixed
---
# A plan that has all its replies stays undecided for longer than 5 s

Found by an independent check.

**How it showed.** It kept its locks for 7 to 19 s while its owner's event loop was busy, while the store of its idempotency key was paused, or while it waited for its turn behind such a plan.

**Cause.** The limit of 3 s was set only as votes were collected. All three waits come before that.

**Fix.** The planner cuts the deadline to 3 s whenever the calls so far have all replied. A plan that then makes its last calls to a hot store gets its whole deadline back for those. It aborts as `timeout`, or as `conflict` if it has seen the write of a plan that is still open. Both are retried.

**Cost.** An owner that is always busy for 3 s just after it has sent a plan now gets no commit.

**Test.** `a_plan_whose_owner_is_busy_frees_its_locks_within_five_seconds_of_its_last_reply`, `a_plan_whose_key_cannot_be_saved_aborts_within_five_seconds_of_its_last_reply`, `a_taker_waits_for_its_turn_for_less_than_five_seconds`, `a_plan_waits_only_briefly_for_its_owner_before_its_last_call_and_that_has_the_whole_timeout`.
