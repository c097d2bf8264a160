---
state: fixed
---
# Parallel tasks of one transaction can lose an update if each reads by one call and writes by another

Found by reading the code.

**Cause.** Two tasks of one owner or handler send read, read, write, write. So does one task that reads twice and then rightly writes twice.

**What failed.** Python numbered each task and those that had started it, and a store vetoed a write after an outdated read. Rust's futures, Java's threads, a plain thread beside its owner, a server's own locks and PostgreSQL's unkeyed writes all still lost updates.

**Fix.** [No flow may change what another has read or written](../flows.md).

**Tests.** `test_flows.py`, `futures_whose_calls_do_not_overlap_lose_no_update`, `futures_whose_reads_of_a_row_overlap_lose_no_update`, `parallel_handlers_that_change_what_the_other_has_used_are_vetoed`, and Java's `FlowTest`.
