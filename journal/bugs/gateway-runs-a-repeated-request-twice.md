---
state: fixed
---
# A request that is sent to the gateway again runs twice, and commits

Found by an independent check.

**How it showed.** A proxy or library repeats a request whose response was lost.

**Cause.** Only too high a count of answers was checked.

**Fix.** A request aborts the transaction if it equals one whose answer its client cannot have had. After any equal requests, the commit must count every answer. Demanding an equal count would have aborted all parallel requests. `transact` without `once` cannot be protected.

**Cost.** Equal requests in parallel need the header `amalgam-request`.

**Test.** `a_request_that_is_sent_again_aborts_and_one_that_is_meant_twice_does_not`.
