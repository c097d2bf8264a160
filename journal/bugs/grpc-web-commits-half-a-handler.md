---
state: fixed
---
# A gRPC-Web stream that fails counts as a success

Found by an independent check.

**How it showed.** Its transaction could commit.

**Cause.** Its status is inside the body, where `JoinLayer` did not look.

**Fix.** It reads the last frame, and vetoes unless that says OK.

**Cost.** None.

**Test.** `a_grpc_web_stream_that_ends_with_an_error_is_vetoed`.
