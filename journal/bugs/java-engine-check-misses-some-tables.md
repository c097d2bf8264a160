---
state: open
kind: wrong answer
note: >
  The table was made during that branch, or only another user's trigger, routine or view may write it.
---
# Through a Java pool, a row in a MariaDB table without XA outlives its abort if the pool could not see that table

Known from reading the code, and reproduced by its tests.

**Cause.** The pool [lists such tables](../java-databases.md#engines) when a branch starts, and with its own user's rights.

**Why it is open.** MariaDB has no setting that refuses such a write, and reports it only afterwards. A veto then would keep the row too, and lose the rest of its transaction.
A check before each statement would still race with DDL. To refuse each user who cannot list all tables would refuse nearly all.

**Tests.** `EngineTest.expectedToFailRowInOneThatIsMadeDuringItsBranchIsUndone` and `expectedToFailRowThatAnotherUsersTriggerWritesIsUndone`.
