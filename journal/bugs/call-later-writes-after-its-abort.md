---
state: fixed
---
# A Python handler's `loop.call_later` outlives its abort, and overwrites a later commit

Found by an independent check.

**Cause.** An abort [stopped tasks and threads](task-writes-after-its-abort.md), but did not know the event loop's timers.

**Fix.** It waits for those that the application's code has set with `call_later` or `call_at`, if they are due within 10 s. It cancels later ones, unless they set themselves again. Timers that only call asyncio are left alone.

At first it cancelled them all. An independent check showed that one abort then took a rate limiter's permit for good.

**Cost.** Both functions are wrapped in a server with its own state, and an abort may keep its locks for 10 s.

**Tests.** `test_an_abort_cancels_a_handlers_timers_unless_they_repeat`, `test_an_abort_waits_for_a_timer_that_is_nearly_due`.

**Since then** an abort [cancels every timer that is not marked](near-timer-keeps-an-aborts-locks.md), and that entry's tests replace these.
