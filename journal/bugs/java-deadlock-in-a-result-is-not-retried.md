---
state: fixed
---
# A deadlock in `ResultSet.next` comes out of Java's `transact` with no retry

Found by an independent check.

**How it showed.** The driver's own exception ended the first try.

**Cause.** Errors of results passed the pool by.

**Fix.** They are judged like any other.

**Cost.** Nothing more.

**Tests.** `deadlockInStreamedReadIsAnAbort`.
