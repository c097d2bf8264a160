---
state: open
kind: hang
---
# In a Python server with its own state, a handler's `call_later` can keep an aborted transaction's locks for up to 10 s

Found by an independent check of [a fix](call-later-writes-after-its-abort.md), which had caused it.

**How it shows.** A server with its own state expires a cache entry by `call_later(8, ..)`. A deadlock's victim hears of it at once, but the survivor gets the lock 8 s later. Stores are not affected.

**Cause.** An abort waits for its handlers' timers that are due within 10 s, since one may write under the transaction's locks.

**What was tried.** To let the timer run later lost a commit, and to cancel it lost a rate limiter's permit. To run it early was thought through: a lease would end, or a watchdog fire, before its time. The package cannot tell those from the cache's timer, and only the wait gives no wrong answer.

Pass `context=contextvars.Context()` to a timer that is no part of the transaction.

**Test.** `test_an_abort_does_not_wait_for_a_timer_that_is_seconds_away` is expected to fail.
