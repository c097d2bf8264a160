---
state: fixed
---
# A tower layer inside `JoinLayer` that turns an error into a success commits half of a handler's work

Found by reading the code.

**Cause.** `JoinLayer` judged a handler by its response alone.

**Fix.** [A request succeeds only if its `joined` block returns `Ok`](../joined-blocks.md).

**Test.** `a_layer_inside_join_cannot_turn_half_of_the_work_into_a_success`.
