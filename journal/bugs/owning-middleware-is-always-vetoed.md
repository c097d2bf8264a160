---
state: fixed
---
# A FastAPI middleware that owns a transaction around `call_next` is always vetoed

Found by an independent check of [the veto of running tasks](running-task-commits-half.md), which had caused it. No release has it.

**Cause.** `call_next` runs the endpoint in a task that cannot end until the middleware has taken the response's body. So that task was still running at each commit.

**Fix.** A task that is sending one of Starlette's complete responses has finished its work, as it has behind our own `Join`. One whose response is streamed is still vetoed, since the stream may make more calls.

**Test.** `test_a_middleware_commits_once_its_endpoint_has_a_whole_response`.
