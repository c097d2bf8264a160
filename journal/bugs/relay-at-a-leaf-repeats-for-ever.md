---
state: fixed
---
# A relay at a leaf node with a domain of its own repeats each event for ever

Found by an independent check.

**How it showed.** Ten events were 30 messages after 315 s, and the store never deleted them.

**Cause.** `$JS.API` reaches only the domain of the relay's own server, whose "stream not found" was read as a loss.

**Fix.** A receipt has the acknowledgement's domain, and the relay asks there. If it cannot find a stream that has just acknowledged, it exits and says why.

**Tests.** `a_stream_in_another_domain_gets_each_event_once` and `a_stream_that_cannot_be_asked_is_refused`.
