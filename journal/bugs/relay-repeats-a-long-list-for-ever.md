---
state: fixed
---
# A relay that holds more events than it can repeat within the window for duplicates repeats them for ever

Found by an independent check.

**How it showed.** A relay came back to 100 held events, 20 ms away from a stream that drops its messages and has a window of 3 s. It sent them again and again, and the store never emptied. With NATS's default window that takes about 3,000 events.

**Cause.** A repeat has its proof only if it is reviewed within the window. But its review came after the repeats of all the others.

**Fix.** The relay sends for at most one interval between reviews, and then begins again with the oldest event.

**Test.** `more_events_than_can_be_repeated_within_the_window_for_duplicates_are_deleted`.
