---
state: fixed
---
# A FastAPI exception handler that redirects to an error page commits half of an endpoint's work

Found by an independent check.

**Cause.** Exception handlers run inside even the innermost middleware. `Join` saw only a 303.

**Fix.** [A request succeeds only by the end of its `joined` block](../joined-blocks.md).

**Test.** `test_an_exception_handler_that_redirects_commits_no_part_of_the_work`.
