---
state: fixed
---
# In a Python server with its own state, a handler's `call_later` can keep an aborted transaction's locks for up to 10 s

Found by an independent check. A server expired a cache entry by `call_later(8, ..)`, and a deadlock's survivor got the lock 8 s late.

**Cause.** An abort [waited for the timers that were due within 10 s](call-later-writes-after-its-abort.md), since it could not tell a write from the return of a permit.

**Fix.** It no longer guesses. An abort cancels every timer that a handler's own code has set, unless that has `context=contextvars.Context()`.

**Cost.** A timer that gives a permit back needs that mark.

**Test.** `test_an_abort_does_not_wait_for_a_timer_that_is_seconds_away` and `test_an_abort_cancels_a_handlers_timers_unless_they_are_marked`.
