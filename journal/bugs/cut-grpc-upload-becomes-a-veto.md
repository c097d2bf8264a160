---
state: fixed
---
# A connection that breaks during a gRPC request to a Rust service vetoes the transaction, so `transact` does not retry.

Found by an independent check.

**Kind:** other: a wrong reason, by which sound work fails for good. It takes an ordinary fault.

**Promise:** if the handler started and its response is lost, the transaction "aborts as `failure`", and `transact` retries (`docs/transports.md`).

**Steps:** a tonic service and client as in `docs/transports.md`, with a request of 500 kB. A relay cuts the first connection after 30 kB. `transact` ends as "aborted (vetoed): a handler answered with gRPC code 2". The user's handler never ran.

**Repeats:** 3 of 3. **Control:** if the connection is cut before the request, the retry commits.

**Cause:** `Join` (`crates/tower/src/join.rs`) redeems the token at the request's head, and does not watch its body. tonic turns the body's error into a status, which `judge` takes for a handler that failed. An error of the request's body should doom the call as `failure`. Python's `Join` has the same fault in its own code: see `cut-upload-becomes-a-veto`.

**Fix:** An error in an axum or tonic request body dooms the call as `failure`. It costs one more box for each request.

**Test:** `a_request_that_breaks_off_is_a_failure_whatever_the_service_answers`.
