---
state: fixed
---
# A two-phase server with locks of its own loses an update between a transaction's parallel calls

Found by an independent check. It kept the guide's four rules. A plan made two deposits there, and one was lost.

**Cause.** Its lock belonged to the transaction, so both calls had it. Only the SDK's locks kept calls and flows apart.

**Fix.** In Rust and Python, a call that takes none of the SDK's locks counts as a change of the whole server. Such calls take turns, and a second flow is vetoed.

**Cost.** A transaction's calls to such a server no longer overlap, nor do others until they ask for their first lock. A server whose calls commute declares `KEEPS_FLOWS_APART`.

**Test.** `a_call_that_takes_no_lock_counts_for_its_whole_server` and `test_a_call_without_a_lock_counts_for_its_whole_server`.
