---
state: fixed
---
# `force_retry` does not make a snapshot's work run again

Found by an independent check.

**How it showed.** The report ran once, and the forced abort was gone, so a test of retries proved nothing.

**Cause.** An SDK opens a snapshot with a second transaction, which commits first and whose outcome nobody heeds. That one took the abort.

**Fix.** The daemon spares a snapshot whose owner has an earlier one open, and keeps the abort for the next commit. That serves the SDKs of 0.4.0 too.

**Test.** `a_forced_retry_runs_a_snapshots_work_again`.
