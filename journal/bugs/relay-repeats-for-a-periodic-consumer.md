---
state: open
kind: stall
note: >
  Give the stream a `duplicate_window` of 200 s or more.
---
# The relay repeats events for as long as a busy NATS stream is always emptied between its window for duplicates and the sync

Found by an independent check. No event is lost, but the store keeps those that are repeated.

**How it shows.** A consumer empties a work queue of a cluster in bursts, while further messages arrive. By the relay's next review the stream has forgotten the event's id, and the mark is gone too. So the event is sent again, and the next burst does the same.
With the defaults, the reviews are 28 s apart. By that count it lasts only if the bursts are 138 to 151 s apart, and other periods drift out of step after a few repeats.

**Why it is open.** The stream has nothing left that tells this from a lost tail. A limit on repeats would delete an event without a proof.

**Test.** `an_event_is_deleted_although_a_busy_stream_is_always_emptied_after_its_window`.
