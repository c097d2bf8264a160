---
state: fixed
id: W1
---
# A gRPC reply that was lost after its head aborted nothing, so a retry paid twice

W1.
Found by the independent reviews of `7223469`.

## How it showed
The connection broke between the head and the message. The client's error had no `cause`, which we said means that no handler has run. It tried again in the same transaction, and both deposits committed.

## The cause
`Carry` closed the token at the head, which holds the receipt, and never looked at the body.

## The fix
`Carry` wraps the body. An error in a handler's body aborts the transaction. So does a gRPC response that ends with a status other than OK, ends without one, or is dropped before it.
`Caller::doom` makes that abort hold even if the error is swallowed. Once the commit or the caller's own reply has been sent it is too late, and the transport's error is passed on as it is.

In Python a gRPC call raises before `carry` sees a receipt, which aborts. A Python caller that streams an HTTP body has had the handler's status by then, and so knows that it ran.

## What it costs
The body of a response has a new type, `CarriedBody`, and one more allocation. A client that drops a gRPC stream before its end, and before its commit, aborts.

## Tests
`a_grpc_reply_that_is_lost_after_its_head_is_not_paid_twice`, which is the first reproducer, and `a_body_that_is_lost_aborts_even_if_the_error_is_swallowed`.

## An independent check
Its test fails with the fix taken out. A request that was dropped between its head and the return of its token still aborted nothing, in both SDKs, which is [now fixed](response-given-up.md).
