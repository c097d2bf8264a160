---
state: fixed
---
# SQLAlchemy's `after_commit` listeners ran for joined work that then aborted

It was a known limit, which an independent review judged fixable.

**Cause.** A joined session's commit ends only a savepoint or a call, and SQLAlchemy takes that for the real one.

**Fix.** A session of `Database` holds the event, and fires it once after the transaction's commit. A session that has joined by hand is refused if it has such listeners, since nothing tells us which of its commits ends the call.

**Cost.** A service with such listeners needs its daemon's socket. A listener runs once for all of its session's commits, on another thread.

**Tests.** `test_after_commit_listeners_of_a_joined_session_wait_for_the_outcome` and `test_a_session_that_joins_by_hand_is_refused_if_it_has_after_commit_listeners`.
