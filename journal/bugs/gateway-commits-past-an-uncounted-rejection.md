# The gateway still commits without an unawaited call that was rejected, if the rejection comes before the request to commit.

Found by an independent check. Open.

**Kind.** Wrong answer.

**Promise.** A transaction through the gateway is all or nothing if its client counts its answers truly. `commit` now aborts if a call that the client has not waited for is rejected.

**Steps.** A client makes a credit, sends a debit without reading its answer, and sends `commit` with the true count, `amalgam-answered: 1`. The debit has been rejected just before, so the gateway's count is 2. `commit` returns 200, and the credit stands alone. The example clients guard against this themselves; any other client gets one outcome or the other by timing.

**Repeats.** 2 of 2 runs. `f5844a5e` does the same.

**Control.** If the rejection comes after `commit` has arrived, the transaction is vetoed.

**Cause.** The SDK counts a rejection as heard once the gateway has it. `History::compare` objects only to a count that is too high, so `commit` passes although its count shows that the client lacks an answer.
