---
state: fixed
---
# Two relays on one topic each get only some of its events

Found by an independent check.

**How it showed.** A second relay took and deleted an event that the first was still delivering.

**Cause.** Nothing refused the second.

**Fix.** An acknowledgement claims the topic for 5 s, in the store's memory. A relay renews its claim every second, and exits if another keeps renewing. A lock would have needed a transaction that never ends.

**Cost.** One more call in each poll. A relay that follows a crash waits up to 5 s.

**Test.** `a_second_relay_on_a_topic_is_refused`.
