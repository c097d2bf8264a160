---
state: fixed
---
# With early locks, an abort tells its owner of a write that never commits

Found by an independent check.

**How it showed.** A handler saw an early write, and aborted as `requested` with "sold out, to a". Its owner heard that at once, and the sale to a then aborted.

**Cause.** The root held back only vetoes. A handler may choose any reason.

**Fix.** The root holds back every abort of a plan that has seen an open write, and replaces it with `conflict` if that write aborts.

**Cost.** Such a plan keeps its locks on other hosts until the plans ahead have ended, as a vetoed one always did.

**Test.** `no_abort_of_a_handler_reaches_its_owner_before_the_write_that_it_saw_has_committed`.
