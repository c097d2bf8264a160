---
state: fixed
---
# A request that was given up just after its response had come aborted nothing, so a retry paid twice

New.
Found by the independent check of [another fix](grpc-reply-lost-after-head.md).

## How it showed
A client put a timeout around a request. It ran out after the response had arrived, and before `carry` had returned it. The handler's write committed, although a request that is given up
after its token was redeemed must abort. A client that tried again in the same transaction would have paid twice. It was so in both SDKs.

## The cause
`carry` tells the daemon of the receipt, and then waits for the call's return. If it was dropped or cancelled during that wait, the daemon took the response for delivered.

## The fix
The caller dooms its transaction in that case, as it does for [a body that is lost](grpc-reply-lost-after-head.md).

## Tests
`a_request_that_is_given_up_just_after_its_response_came_aborts`, in Rust and in Python.

## An independent check
By reading, a request that is dropped at any point after its token was redeemed now either recalls it without a receipt or dooms its transaction, in both SDKs. The Python test passed again.
