---
state: fixed
---
# A receipt that work with an idempotency key had saved was `unknown` for ever, with no fault

Found by an independent check of [saved receipts](saved-id-names-another-historys-commit.md).

**How it showed.** The work saved its receipt after its last call, and committed. `resolve` and `amalgam outcome` said that other calls had committed under its id.

**Cause.** The SDK makes one more call after the work, which saves the result and draws a later receipt.

**Fix.** Rust and Python refuse such work a receipt, and say to repeat the request with its key, which gives the true answer. The last receipt does not exist while the work runs. To draw none for that call would let two histories with different results pass for one.

**Cost.** None.

**Test.** `work_with_a_key_gets_no_receipt_that_its_commit_would_outdate`, in Rust and Python.
