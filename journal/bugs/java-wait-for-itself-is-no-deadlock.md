---
state: fixed
---
# A Java transaction that waits for its own lock under another name hangs until its deadline

Found by an independent check.

**How it showed.** It aborted as `timeout`.

**Cause.** Nothing acted on a wait whose blocker is the waiter.

**Fix.** It aborts as `deadlock` at once, and the message names its pools.

**Cost.** Nothing.

**Tests.** `transactionThatWaitsForItselfIsVictim`.
