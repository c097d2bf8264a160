---
state: fixed
---
# With requests and `stream=True`, `tx.request` garbles a chunked response

Found by an independent check.

**Cause.** The body was put back without its framing, and urllib3 still looked for chunks.

**Fix.** urllib3's response is told so too.

**Test.** `test_a_chunked_response_is_not_taken_for_chunks_a_second_time`.
