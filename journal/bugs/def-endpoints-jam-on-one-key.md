---
state: fixed
---
# Waiters for a lock take all of FastAPI's threads, and its holder gets none

Found by an independent check.

**How it showed.** None of 60 orders committed.

**Cause.** The pool is a wait that the detector cannot see.

**Fix.** The pool grows by one for as long as a thread waits in `amalgam.Caller`.

**Cost.** As many threads as there are waiting calls.

**Test.** `the_holder_of_a_lock_gets_a_thread_although_its_waiters_have_all`.
