---
state: fixed
---
# A Java transaction that sets a role in PostgreSQL stays prepared after its commit

Found by an independent check.

**How it showed.** After `SET LOCAL ROLE`, the confirmed row never appeared.

**Cause.** The prepared transaction belonged to that role, and the login user may not finish it.

**Fix.** Deferred triggers run first, and the session then goes back to its first role and prepares.

**Cost.** One statement for each branch.

**Tests.** `branchUnderLocalRoleIsCommitted`.
