---
state: fixed
---
# Middleware inside Python's `Join` that answers an endpoint's error with a success commits half of its work

Found by reading the code.

**Cause.** `Join` took a status below 400 for finished work. It inspected the frames that sent the response, which showed nothing if the middleware sent all of it. We had thought that no fix was possible, since ASGI does not say which function is the endpoint.

**Fix.** The endpoint says so itself: [a request succeeds only by the end of its `joined` block](../joined-blocks.md).

**Test.** `test_middleware_of_any_framework_cannot_commit_half_an_endpoint`.
