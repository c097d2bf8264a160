---
state: fixed
---
# A deferred trigger's refusal makes Java's `transact` try again for 30 s

Found by an independent check.

**How it showed.** The work ran 61 times, and aborted as `failure`.

**Cause.** The reason came from the XA code, which is the same for most errors.

**Fix.** It comes from the SQLSTATE behind that.

**Cost.** Nothing.

**Tests.** `refusalAtTheCommitIsVeto`.
