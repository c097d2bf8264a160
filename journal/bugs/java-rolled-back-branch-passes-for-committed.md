---
state: fixed
---
# A Java commit returns as usual although somebody has rolled its branch back

Found by an independent check.

**How it showed.** An administrator's `ROLLBACK PREPARED` came just before the commit. Nothing reported the loss.

**Cause.** Only the heuristic XA codes counted as damage, and recovery took unlisted for committed.

**Fix.** After a failed commit the owner looks for the branch and its receipt, and throws `HeuristicMixedException` if both are missing. The pool then refuses the database. Without receipts, the XA code and the list decide.

**Cost.** One new connection after a failed commit.

**Tests.** `branchThatSomebodyRolledBackIsReportedAndItsDatabaseRefused`.
