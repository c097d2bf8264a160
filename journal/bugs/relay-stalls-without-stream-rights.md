---
state: fixed
---
# A relay whose NATS user may not ask about its stream stalls after 150 s

Found by an independent check.

**Cause.** It first asked when an event was due for deletion, and NATS does not answer a forbidden request.

**Fix.** It tries both requests at its first event, and exits if NATS reports one as forbidden. It cannot do so sooner, since it learns the stream's name from an acknowledgement. The event stays in the store.

**Cost.** Two requests for each run.

**Test.** `a_relay_that_may_not_ask_about_its_stream_exits_at_its_first_event`.
