---
state: fixed
---
# A driver that connects anew commits statements of an aborted Java transaction

Found by an independent check.

**How it showed.** With `autoReconnect` or a failover URL, a program that went on after an error billed twice.

**Cause.** The pool knew a lost branch only by two classes of SQLSTATE.

**Fix.** After any error it asks whether the session and its transaction are still the same, before another call may pass. If not, the session is ended.

**Cost.** One query for each error.

**Tests.** `driverThatConnectsAnewCommitsNothingOfTheLostTry`.
