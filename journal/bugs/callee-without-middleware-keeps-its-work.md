---
state: open
kind: wrong answer
---
# An HTTP service without the middleware, or behind a proxy that drops the token, keeps its work although the caller is vetoed

Found by an independent check.

No fix is possible while a callee may join by hand. Take two services at one URL:

1. One reads `amalgam-token` in its endpoint for `POST /orders`, and joins through the gateway or the PostgreSQL proxy, as the manual describes. It has no middleware.
2. The other is the same program without that line.

Both answer every other request alike, so no probe tells them apart, and neither has spoken to a daemon. The caller must send the first an ordinary `POST /orders`, since it understands no other form. So it sends the same to the second, which then does its work where no daemon can undo it. The first difference that Amalgam sees is the response without a receipt, and it vetoes then.

An envelope that only middleware can open would stop the second service, but the first too, and each proxy that routes by method or path.

`test_a_service_without_the_middleware_keeps_nothing_of_a_vetoed_transaction` is expected to fail.
