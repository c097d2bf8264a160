---
state: fixed
---
# A transaction that wrote in 31,000 stores crashed its birth host

**Found by** an independent check of the system's limits.

**How it showed.** At the commit the daemon panicked with "a frame is longer than a segment".

**Cause.** A decision names the last record of every server whose host has forced its vote. Only its redo was bounded.

**Fix.** Each host measures the ballots that it collects. If they would not fit a decision or a message, the transaction aborts as `overload`. The names cannot be left out:
a host that was rolled back needs them to tell which records count.

The bound is `Config::record_bytes_max`, which goes by the smallest segment that any host may have. A guardian's segments can be smaller than its ward's, and a log keeps its size when the setting grows.

**The same mistake elsewhere.** `Verdicts` were cut by number alone, so 256 wide ones passed a frame's 8 MiB and were dropped. They are now cut by size too.

**Tests.** `a_transaction_whose_decision_would_not_fit_a_segment_aborts_as_overload` and `verdicts_that_name_many_servers_all_travel_in_messages_that_fit_a_frame`.

**Cost.** A decision of between 1.5 MiB and a segment used to commit, and now aborts. That takes over 11,000 servers in one transaction.
