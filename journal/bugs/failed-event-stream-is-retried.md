---
state: fixed
---
# A stream of server-sent events that fails halfway is retried

Found by an independent check.

**How it showed.** The handler ran 11 times.

**Cause.** FastAPI ends the body cleanly before the error of its other task shows.

**Fix.** `Join` gives a streamed response 16 turns of the event loop before it counts as complete.

**Cost.** Those turns.

**Test.** `an_event_stream_that_fails_halfway_is_vetoed`.
