# An XA resource that a Java program enlists itself can lose a commit unnoticed

Known from reading the code, and reproduced by its test. Open.

**How it shows.** The owner's commit of the branch fails, and the branch then vanishes without having committed. Recovery takes it for committed, and logs no error. An operator's slip can do that, or [MariaDB itself](java-commit-lost-as-its-session-closes.md). A restore of the resource goes unnoticed too. The same holds in a pool for any database but MariaDB, MySQL and PostgreSQL.

Nor are such a resource's waits seen, and on an enlisted connection a transaction that aborts may be shown a mix.

**Cause.** `XAResource` can list prepared branches, and nothing else. It cannot write a receipt, name a session, or say whether a branch still has its locks. A branch that has vanished looks just like one whose commit worked but whose answer was lost.

**What was done.** If the resource answers the owner's commit with a code that means a rollback, and no longer lists the branch, `commit` throws `HeuristicMixedException`.

**Test,** which is expected to fail: `expectedToFailBranchThatVanishesBeforeItsCommitIsReported`.
