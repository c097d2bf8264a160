---
state: fixed
---
# Parallel calls of one transaction that pass a daemon of 0.2.0 can each read what the other then writes

Found by reading [an earlier fix](callback-through-an-old-host-is-vetoed.md).

**Cause.** A daemon of 0.2.0 drops a call's ancestors. So until the upgrade was finalized, servers [ordered](../parallel-calls.md) no calls at all.

**What failed.** Each call said whether its ancestors were whole. Without them a nested call and a parallel one look the same, so such calls stayed unordered.

**Fix.** No daemon of 0.2.0 can link with this release, so every call has its ancestors. Servers order all calls, and the mark is gone.

**Test.** `calls_that_fit_no_serial_order_are_vetoed`, whose calls have no such mark.
