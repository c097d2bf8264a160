---
state: fixed
---
# With `autocommit=false` in its URL, a Java pool drops writes and cannot recover

Found by an independent check.

**How it showed.** A write outside a transaction succeeded and vanished. Recovery could finish no branch.

**Cause.** The pool assumed that a new connection commits by itself.

**Fix.** Every session is opened with autocommit on.

**Cost.** Nothing.

**Tests.** `urlWithoutAutocommitLosesNoWrite`, `recoveryEndsTheSessionThatStillHasItsBranch`.
