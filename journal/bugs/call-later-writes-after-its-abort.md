# A Python handler's `loop.call_later` outlives its abort, and overwrites a later commit

Found by an independent check. Fixed.

**Cause.** An abort [stopped tasks and threads](task-writes-after-its-abort.md), but did not know the event loop's timers.

**Fix.** It cancels those that the application's code has set with `call_later` or `call_at`. A callback that sets a timer again is spared, like an endless loop.

**Cost.** Both functions are wrapped in a server with its own state.

**Test.** `test_an_abort_cancels_a_handlers_timers_unless_they_repeat`.
