---
state: open
kind: wrong answer
note: >
  It takes a wrapper of the whole application under another server than uvicorn, or a framework other than FastAPI and Starlette. Use `add_middleware`, or begin the transaction in the endpoint.
---
# A plain ASGI middleware that owns a transaction can send 200 before its commit, where the Python package has no hook

Found by an independent check. It is what [the hooks into FastAPI, Starlette and uvicorn](outer-middleware-answers-before-its-commit.md) leave.

**Cause.** Such a middleware hands the server's own `send` to the application, and commits after that has returned. Only code outside the middleware can hold the response, and ASGI has no hook that all servers share. To refuse it within the application would also refuse an owner that calls an application in its own process, which looks the same.

**What would narrow it.** A hook for each server and framework.

**Expected failure.** `test_under_any_server_a_response_waits_for_a_middleware_around_its_application`.
