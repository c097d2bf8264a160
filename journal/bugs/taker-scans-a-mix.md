---
state: fixed
---
# With early locks, a handler that had seen a write which aborted could still scan, and so see a mix

A plan writes two keys and passes their locks on. The next plan's handler reads one, and then scans a range with the other. The first plan aborts, and the scan finds that key without its write.
The store refused such a handler only when it asked for a key's lock, and a scan that meets nobody asks for none. The plan still aborted, so no owner saw this.

The store now refuses it in `admit`, which every read, write, add and scan passes. It was found by an independent check, and the test is `a_plan_that_has_seen_a_write_which_aborts_scans_no_more`.
