---
state: fixed
---
# Python's `Door.enter` returns although its work was rejected, so half of a transaction commits

Found by an independent check. The service answered as after a success, and the owner went on to its own half.

**Cause.** `enter` raised only when the run was in doubt. The caller's `carry` leaves a rejection to the response, so neither end heard of it.

**Fix.** `enter` raises the rejection, as in Rust. After an abort it still returns, since the caller hears of that from its daemon.

**Cost.** A service whose work raises `Rejected` must now catch that around `enter`, and send its answer with the receipt.

**Test.** `test_a_door_raises_the_rejection_of_its_work`.
