---
state: fixed
---
# Under uvloop, a Python handler that calls `call_later(0, ..)` is vetoed

Found by an independent check of [a fix](call-later-writes-after-its-abort.md), which had caused it.

**Cause.** For a time that has come, uvloop returns the handle of `call_soon`, which has no `when`.

**Fix.** Such a timer counts as due now. That costs nothing.

**Test.** `test_a_handler_may_set_a_timer_that_is_due_at_once_under_uvloop`.
