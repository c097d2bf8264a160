# In a Java pool for PostgreSQL, SET TRANSACTION cannot change the level after another SET, or import a snapshot

Known from reading the code, and reproduced by its test. Open.

**How it shows.** After a statement that takes no snapshot, such as `SET` or `LOCK`, or after `setSchema`, a change of level fails with "must be called before any query". `SET TRANSACTION SNAPSHOT` always fails. No answer is wrong. Choose the level first, or give it to `dataSource`.

**Cause.** The first statement starts the branch, which begins with the pool's own queries. At f5844a5e there were none.

**Left to try.** Start the branch anew and repeat such statements.

**Test,** which is expected to fail: `expectedToFailLevelCanBeChosenAfterAnotherSet`.
