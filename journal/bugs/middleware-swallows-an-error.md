---
state: open
kind: wrong answer
---
# In Python frameworks other than Starlette, middleware inside `Join` that answers an endpoint's error with a success commits half of its work

Found by reading the code. Fixed if the function that began the response has failed.

**Cause.** `Join` [saw an error](inner-middleware-commits-half-an-endpoint.md) only if it was raised, or was being handled as the body ended.

**Fix.** `Join` keeps the frames of the functions that sent the response's head. If one of them has ended with an exception by the end of the body, a success is vetoed.

**Cost.** A handler that catches the failure of its own sending function, and ends the body, is vetoed too. The check rests on how CPython keeps frames.

**What is open.** Middleware that catches the error and then sends the head itself, with a status of success. No fix is possible. The same code, line for line, is an endpoint whose helper writes and then fails at an optional step, and which rightly goes on. ASGI does not say which function is the endpoint. Starlette and FastAPI refuse to start with such middleware.

**Tests.** `test_middleware_of_any_framework_cannot_commit_half_an_endpoint`. `test_middleware_that_answers_for_a_failed_endpoint_commits_none_of_its_work` is expected to fail.
