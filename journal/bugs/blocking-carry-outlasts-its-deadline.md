# Python's blocking `carry` returns only when its `send` does, even after the deadline

Found by an independent check. Fixed in the main thread, without gevent. Open.

The transaction aborts in time, and its owner hears late. `request` runs its client in another thread. The same was tried for `carry`: the owner then heard in time, but a `send` that used an SQLite connection failed, since that belongs to its thread.

**Fix.** At the deadline the main thread gets a signal, whose handler raises `Timeout` within `send`.

**Cost.** The package takes one real-time signal, unless the application has a handler for it.

**What is open.** Python runs a signal's handler only in the main thread, and any other repeats its system call. An exception that is set for a thread arrives only once its call has returned. So there, give `send` a timeout.

**Tests.** `test_a_blocking_carry_ends_at_its_deadline`. `test_a_blocking_carry_in_another_thread_ends_at_its_deadline` is expected to fail.
