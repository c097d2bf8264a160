---
state: fixed
---
# Events come out of order after a power loss or a takeover

Found by an independent check.

**How it showed.** The relay delivered 1, 3, 2.

**Cause.** They are sorted by the number of a record, and the log had numbered its records anew.

**Fix.** New events are numbered above every one that was recovered, also in doubt.

**Cost.** Recovery walks all events once.

**Test.** `events_keep_their_order_when_the_log_is_numbered_anew`.
