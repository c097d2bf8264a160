---
state: open
kind: wrong answer
note: >
  It must ignore the method, and also the end of the path, unless a Python `send` takes no `url`. Have such a handler do nothing for `OPTIONS`.
---
# A handler that has not joined, and takes every path below its own, does its work for the handshake

Found by an independent check. It is what [the reserved path](callee-works-for-the-handshake.md) leaves. The transaction is vetoed, and that work stays.

**Cause.** The question must reach the server that would get the request, so it keeps the request's path as its prefix. It has no body and no query, but a path such as `/orders/7/ship` may say all that the handler needs. A Python function without `url` picks its own address.

**What a fix needs.** A question that no such handler gets would, behind a proxy, [reach another service](../true-endings.md#the-handshakes-path). A function without `url` could be refused, at the cost of an upgrade step.

**Expected failure.** `test_a_handler_for_every_method_and_path_does_no_work_for_the_handshake`.
