---
state: fixed
---
# A handler's `confirm` succeeded although it had read what a forgotten call wrote

Found by reading, and then played in a test.

## How it showed
A host called a store, and was rolled back. A handler whose own callers were all sound then read that write, and confirmed it. It could have done what no abort undoes.

## The cause
A confirmation checked only the chain of calls that had led to the handler.

## The fix
A handler's confirmation spreads to each host that has called a branch or has answered it, once, and each caller checks the calls that its callee has taken (`txn/branch/confirm.rs`). Checking only the direct callers was not enough: the forgotten call may have come through a sound relay.
It costs up to two calls for each pair of the transaction's hosts that have called each other. An owner's confirmation is as before. A host of the previous release skips the new field, so the check is whole only once all are upgraded.

## Tests
`a_handlers_confirmation_fails_if_it_may_have_read_what_a_forgotten_call_wrote`.
