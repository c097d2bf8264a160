---
state: fixed
---
# Behind a second `Join`, a request seems to have no transaction

Found by an independent check.

**How it showed.** The endpoint committed by itself, and outlived its caller's abort.

**Cause.** The outer middleware took the token.

**Fix.** Python's `joined` raises for another door, and Rust's second layer vetoes.

**Cost.** None.

**Test.** `a_second_door_does_not_pass_for_no_transaction`, `a_second_join_layer_does_not_run_its_handler_outside_the_transaction`.
