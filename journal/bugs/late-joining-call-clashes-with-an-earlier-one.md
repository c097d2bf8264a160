---
state: fixed
---
# A call that starts beside a running one is vetoed for a key that an earlier, finished call has used

Found by an independent check. The audit's `no_false_alarm` reported it for about one plan in 10,000, and a storm of parallel calls met it in one try of 130.

**Cause.** A call that overlapped with none had no label. One that joined it later counted as overlapping with all such calls.

**Fix.** Every call but a flow's first has [the number of its batch](../flows.md#labels). The audit no longer bears this veto.

**Cost.** 8 bytes for each such call and hop.

**Test.** `a_call_that_joins_another_follows_one_that_had_returned_before_both`.
