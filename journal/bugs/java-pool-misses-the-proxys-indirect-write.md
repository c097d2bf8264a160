# A Java transaction sees half of a commit if the proxy's role writes its table through a view or a SECURITY DEFINER function

Found by an independent check. Open.

**Kind:** wrong answer.

**Promise:** at the default level, a Java transaction sees no half of a commit, and "a table that the role of an adapter or proxy may write is vetoed" (docs/java.md).

**Steps:** the proxy's role has no right on `bills`, but may insert into a view of it, or call a `SECURITY DEFINER` function that does. A Java transaction counts no bills. Another owner adds one that way, with tea in a store. The first then sees the tea, and commits.

**Repeated:** 2 of 2 runs, one each way. Builds before the veto have it too. **Control:** with a writer that uses the pool, it sees neither.

**Cause:** `PostgresChecks.SHARED` asks only for that role's rights on the table itself. By the code, a cascading foreign key is missed too.
