---
state: fixed
---
# A call that is cancelled while it waits for its turn is never made, and the rest commits

Found by an independent check. In a first try a cancelled call takes effect. In the retry that makes calls one by one, it did not.

**Cause.** The wait for the turn was part of the future that was cancelled. In Rust, so was the wait beyond 256 calls.

**Fix.** The call keeps its place, and is sent by a task of its own. The commit waits for it.

**Cost.** One allocation for each call in Rust.

**Test.** `test_a_call_that_is_cancelled_while_it_waits_for_its_turn_is_still_made` and `a_call_that_is_dropped_while_it_waits_for_its_turn_is_still_made`.
