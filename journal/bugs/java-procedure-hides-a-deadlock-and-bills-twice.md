---
state: fixed
---
# A MariaDB procedure that handles a deadlock commits the rest of its work outside its Java transaction

Found by an independent check.

**How it showed.** One order left two bills.

**Cause.** MariaDB rolled the branch back, and the session went back to autocommit with no error.

**Fix.** A branch's session has autocommit off, and its later transactions are read-only. After a `CALL`, the pool checks from another session that the branch still stands. `@@in_transaction` does not tell: we saw it stay 1.

**Cost.** Two statements for each branch, and one for each `CALL`.

**Tests.** `procedureThatHidesDeadlockCommitsNothing`.
