---
state: fixed
---
# A cycle through a statement outside any Java transaction lasts until a deadline

Found by an independent check.

**How it showed.** Both transactions aborted as `timeout`.

**Cause.** Waits for a session without a transaction were dropped.

**Fix.** They are followed through such sessions, to the branches behind.

**Cost.** Nothing.

**Tests.** `cycleThroughStatementOutsideTransactionsIsBroken`.
