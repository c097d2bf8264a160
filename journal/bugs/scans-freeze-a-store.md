---
state: fixed
---
# A burst of scans and writes freezes a store, and their cycles end as timeouts

Found by an independent check.

**How it showed.** With 4,000 at once the store grew to 2,400 MiB. Of 1,500 scanners that then wrote, none became a victim.

**Cause.** Every waiting write reported every scanner, and all reports were rebuilt every 2 ms and at each check.

**Fix.** The writes may have 8,192 such blockers in all, and others abort as `overload`. A check refreshes only the waiters that it names, and a large refresh is followed by a longer pause.

**Cost.** Writes are turned away in such a burst.

**Test.** `writes_whose_waits_for_scans_would_swamp_the_detector_are_turned_away`.
