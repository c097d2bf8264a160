---
state: fixed
---
# A MariaDB session whose client has vanished keeps a Java commit prepared for hours

Found by an independent check.

**How it showed.** Only the client noticed a broken link. The confirmed row stayed missing and locked.

**Cause.** MariaDB lets nobody finish a branch while its session exists, and nothing ended that session.

**Fix.** Once a second the pool kills the sessions of its name's branches that have no owner, prepared or not. It finds them by a user lock, since session numbers recur after a restart.

**Cost.** One statement for each branch.

**Tests.** `recoveryEndsTheSessionThatStillHasItsBranch`.
