---
state: fixed
---
# Java's `resume` accepts a transaction that has committed

Found by an independent check.

**How it showed.** The thread then had a transaction that refused everything.

**Cause.** Nothing looked at its status.

**Fix.** It throws `InvalidTransactionException`. One that was rolled back can still be resumed, or its thread's next statements would commit alone.

**Cost.** Nothing.

**Tests.** `committedTransactionCannotBeResumed`.
