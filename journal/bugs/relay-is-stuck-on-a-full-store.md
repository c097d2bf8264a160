---
state: fixed
---
# The relay cannot delete the events that have filled a store

Found by an independent check.

**How it showed.** It delivered the same 524 for ever.

**Cause.** It deleted a whole fetch in one record, and a full store takes only small ones.

**Fix.** After `overload` it tries smaller batches.

**Cost.** None.

**Test.** `a_relay_empties_a_store_that_its_events_have_filled`.
