---
state: fixed
---
# A gateway's client that gives no `status` commits after a rejection that it took for a success

Found by an independent check of [the comparison of endings](outer-middleware-changes-a-calls-ending.md). Every client that was written for 0.4.0 gives none.

**Cause.** Without a status, nothing was compared.

**Fix.** `recall-token` takes the status to be 200 unless it is given.

**Cost.** A client that goes on after a callee's rejection must give `status`, or is vetoed with a message that says so.

**Test.** `recalled_token_vetoes_a_success_for_a_rejected_call`.
