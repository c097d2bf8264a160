---
state: fixed
---
# An HTTP service without the middleware that works and then answers 500 does that work on every retry

Found by an independent check. Retries left three orders for one commit.

**Cause.** An error without a receipt was taken to mean that no handler had run.

**Fix.** Such a service fails [the handshake](../joined-blocks.md#the-handshake), and is sent no work.

**Tests.** `test_a_service_without_the_middleware_vetoes_whatever_it_answers`, and `an_http_service_without_the_middleware_is_sent_no_work`.
