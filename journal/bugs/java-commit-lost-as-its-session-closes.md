---
state: fixed
---
# A Java commit is lost if recovery finishes it while its MariaDB session closes

Found by an independent check.

**How it showed.** A connection broke after `XA PREPARE`. Once in some hundred timed cuts, the confirmed row was missing and `XA RECOVER` listed nothing.

**Cause.** A closing session offers its branch to others before InnoDB has let go of it. An `XA COMMIT` in between unlists the branch and commits nothing. Recovery took unlisted for committed.

**Fix.** Recovery kills the session, and waits until InnoDB's status report no longer shows it with a prepared branch. A vote is dropped only once the branch's receipt is seen. A first version looked for the session's number at `READ COMMITTED`, where the receipt is invisible, and lost the 17th commit. A connection that the program enlists has no receipt: see [that bug](java-enlisted-resource-is-not-watched.md).

**Cost.** Recovery of such a branch takes 0.1 s more.

**Tests.** `recoveryEndsTheSessionThatStillHasItsBranch`.
