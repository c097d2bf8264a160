---
state: fixed
---
# In Python frameworks other than Starlette, middleware inside `Join` that ends a body after an error commits half of a handler's work

[Joined blocks](../joined-blocks.md) have replaced the checks for inner middleware that are described here.

Found by an independent check.

**Cause.** `Join` took the body's end for success, and can list only Starlette's middleware.

**Fix.** A successful response that is completed while a new exception is being handled is vetoed. If an unknown application ends a body whose length it has not stated, `Join` also waits for it to return, for up to a second, and an exception vetoes. An error that is swallowed [has its own file](middleware-swallows-an-error.md).

**Cost.** In such an application, background work delays a streamed response by up to a second.

**Test.** `test_middleware_of_any_framework_cannot_commit_half_an_endpoint`.
