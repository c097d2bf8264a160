---
state: fixed
---
# A streamed Python response that is cut short passes for whole

Found by an independent check.

**How it showed.** Behind a proxy that speaks HTTP/1.0, the owner got 500 of 1,000 lines and committed.

**Cause.** It had no length.

**Fix.** `Join` adds one.

**Cost.** None.

**Test.** `a_streamed_response_has_its_length_and_can_be_read_as_a_stream`.
