---
state: fixed
---
# A callee that does not join does its work for the handshake, and keeps it

Found by an independent check. Its handler ran for every method, as those of Go's `HandleFunc` and Django's plain views do.

**Cause.** The handshake sent `OPTIONS` to the request's own URL.

**Fix.** It asks at [a reserved path below the request's](../true-endings.md#the-handshakes-path), without the query. A handler that works for every method and every path below its own [is still reached](catch-all-handler-works-for-the-handshake.md), and so is the URL of a Python function that takes no `url`.

**Cost.** A service that answers the handshake only within its routes must answer before it routes. A login in the query takes a second round trip.

**Test.** `test_each_blocking_client_sends_work_only_to_a_service_that_joins`, `test_the_handshake_has_the_query_only_if_a_login_is_wanted` and `an_http_service_without_the_middleware_is_sent_no_work`.
