---
state: open
kind: wrong answer
note: >
  It must ignore the method, and also the end of the path, unless a Python `send` takes no `url`. Have such a handler do nothing for `OPTIONS`.
---
# A handler that has not joined, and takes every path below its own, does its work for the handshake

Found by an independent check. It is what [the reserved path](callee-works-for-the-handshake.md) leaves. The transaction is vetoed, and that work stays.

**Cause.** The question must reach the server that would get the request, so it keeps the request's path as its prefix. It has no body and no query, but a path such as `/orders/7/ship` may say all that the handler needs. A Python function without `url` picks its own address.

**Why no fix exists.** Take two services behind a proxy that sends them `/orders/7/ship` and all below it, and nothing else. One has a single handler that joins by hand, and answers the handshake itself, as the manual allows. The other's single handler ships at any request. Until the caller has reached the handler, it hears the same from both. So it must either refuse the first, which is sound, or reach the second.

These were weighed again, and none gets past that:

| question | why it fails |
| --- | --- |
| At the root first, and then at each longer prefix | The second service says no each time, and so is asked at the full path after all. To stop one segment short refuses the first |
| With an `Expect` that no server knows, or with `Max-Forwards: 0` | Where the HTTP server or the proxy answers that itself, it does so for both |
| Refuse a Python function without `url` | The manual of 0.4.0 allows one, and it is sound wherever its callee joins |

**Expected failure.** `test_a_handler_for_every_method_and_path_does_no_work_for_the_handshake`.
