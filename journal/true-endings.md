# The caller compares a response's status with its handler's true ending

This adds to [the block and the handshake](joined-blocks.md).

## The problem
Each middleware judged its handler, and the caller believed the status. A layer outside the middleware can change that and keep the receipt, so [a rejection passed for a success](bugs/outer-middleware-changes-a-calls-ending.md).
Only the daemons' path is out of every layer's reach.

## How the ending travels
| option | result |
| --- | --- |
| In the text of the digest, in both the header and the reply | It needs no change in old callers. But a client of the proxy asks for its digest before it says `COMMIT` or `ROLLBACK`, and so may any work behind a door |
| A new field in the call's result | Daemons of 0.4.0 on the way would drop it |
| A mark before the digest, in the reply alone | A caller of 0.4.0 would take each rejection for a rolled-back run, and retry it |
| **That mark, if the token's secret asks for it** | Chosen. The code that sends every reply adds it, so the proxy, the gateway and each framework get it without a line of their own |

The request for the mark takes four bytes of the secret. With two, one old token in 65,536 would have asked for it by chance.

`ending.rs` in the SDK has what a status means, and the comparison. Python binds both. An error for a call that succeeded is vetoed only if the call has changed something, since otherwise the caller is right that nothing was done.
A reply without a mark must still pass, since callees of 0.4.0 send none.

## The handshake's path
| option | result |
| --- | --- |
| The request's own URL, as before | [A handler that ignores the method does its work](bugs/callee-works-for-the-handshake.md) |
| A well-known path at the root, or another last segment as in gRPC | A proxy that routes `/orders` by its prefix would send the question to another service, whose answer says nothing |
| The reserved path, and after a 404 the request's own URL | It would keep services working that answer only within their routes. But the callee of the bug answers 404 too |
| **One more segment after the request's path** | Chosen. It matches no exact route or pattern, and every prefix |

No request can both reach a handler that owns a whole subtree, which may be one that joins, and be sure to do nothing there. So the question leaves out the body and the query, which is all that it can.
