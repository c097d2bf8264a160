---
state: fixed
---
# While a fleet is half upgraded, a call that comes back to its own server is taken for a parallel one, and vetoed

Found by two independent checks.

**Cause.** A daemon of 0.2.0 drops a call's ancestors, and a server could not tell that from a call that has none.

**Fix.** The daemon says whether all hosts pass them on. Until the upgrade is finalized, servers do not [order parallel calls](../parallel-calls.md), and stores veto only a lost update.

**Test.** `a_call_that_may_be_nested_is_not_taken_for_a_parallel_one`.
