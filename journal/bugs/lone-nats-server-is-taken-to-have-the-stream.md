---
state: fixed
---
# The relay deletes events that a stream beyond a leaf node's link has lost

Found by an independent check.

**How it showed.** After a power loss at the hub, neither the stream nor the store had any of ten events.

**Cause.** A server with JetStream and no cluster was taken to have the stream, so that its running on proved the event safe. But subjects cross the links of leaf nodes.

**Fix.** That proof counts only if the acknowledgement has the server's own domain, and the server itself shows a stream of that name which covers the subject.

**Test.** `events_come_again_if_a_stream_beyond_a_lone_server_has_lost_them`.
