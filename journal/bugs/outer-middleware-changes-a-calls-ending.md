---
state: fixed
---
# Middleware outside `Join` turns a rejection into a success, and half of a transaction commits

Found by an independent check. It redirected each 4xx to an error page, and kept the receipt and the digest. The reverse was open too: a success that was shown as an error left work in the transaction of which its caller knew nothing.

**Cause.** The caller compared only the digest's header, which any layer passes on.

**Fix.** [The callee sends its true ending through the daemons](../true-endings.md), and the caller compares the status with that.

**Cost.** A token's secret has 96 random bits, not 128. A hidden rejection is caught only once both ends are upgraded.

**Test.** `test_middleware_outside_join_cannot_change_how_a_call_has_ended`, `no_layer_can_change_how_a_call_has_ended` and `recalled_token_vetoes_a_success_for_a_rejected_call`.
