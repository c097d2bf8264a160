# An HTTP service without the middleware, or behind a proxy that drops the token, keeps its work although the caller is vetoed

Found by an independent check. Open.

No fix is possible at the caller. It learns that the token was ignored only from the response, and an earlier probe would not bind the next request's path.

`test_a_service_without_the_middleware_keeps_nothing_of_a_vetoed_transaction` is expected to fail.
