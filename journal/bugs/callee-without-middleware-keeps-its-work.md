---
state: fixed
---
# An HTTP service without the middleware, or behind a proxy that drops the token, keeps its work although the caller is vetoed

Found by an independent check.

**Cause.** The first sign that a callee does not join was its response without a receipt. We had thought that no fix was possible, since a callee that joins by hand answered all else like one that does not.

**Fix.** [A handshake](../joined-blocks.md#the-handshake) comes first, and every callee must answer it.

**Tests.** `test_each_blocking_client_sends_work_only_to_a_service_that_joins` and its async twin. In Rust, `an_http_service_without_the_middleware_is_sent_no_work`, and the same for gRPC.
