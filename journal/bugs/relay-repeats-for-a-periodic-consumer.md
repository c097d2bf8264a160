---
state: fixed
---
# The relay repeats events for as long as a busy NATS stream is always emptied between its window for duplicates and the sync

Found by an independent check.

**How it showed.** A consumer emptied a work queue of a cluster in bursts, while further messages arrived. By the relay's next review the stream had forgotten the event's id, so the event was sent again, and the next burst did the same. NATS's default window is 120 s, and the sync may take 150.

**Cause.** Such a stream has nothing left that tells a consumed message from a lost one. A stream that has lost its tail, and then taken and dropped other messages, looks the same.

**Fix.** The relay refuses a stream on another server that may drop a message before its sync, unless its window is a third longer than that. The message gives the window to set. The second proof, by a later message that the stream still had, is deleted: it assumed that a disk loses only a tail. Two other ways were weighed. A random pause before each repeat ends the cycle only by chance. To refuse only once an event has come twice would stop a topic at any hour, and not at its first event.

**Cost.** An upgrade step: such a stream needs a `duplicate_window` of 200 s.

**Test.** `a_stream_that_may_drop_a_message_and_forget_its_id_before_a_sync_is_refused`.
