---
state: fixed
---
# A Java transaction sees half of a commit if the proxy's role writes its table through a view or a SECURITY DEFINER function

Found by an independent check.

**Kind:** wrong answer.

**Promise:** at the default level, a Java transaction sees no half of a commit, and "a table that the role of an adapter or proxy may write is vetoed" (docs/java.md).

**Steps:** the proxy's role has no right on `bills`, but may insert into a view of it, or call a `SECURITY DEFINER` function that does. A Java transaction counts no bills. Another owner adds one that way, with tea in a store. The first then sees the tea, and commits.

**Repeated:** 2 of 2 runs, one each way. Builds before the veto have it too. **Control:** with a writer that uses the pool, it sees neither.

**Cause:** `PostgresChecks.SHARED` asks only for that role's rights on the table itself. By the code, a cascading foreign key is missed too.

**Fix:** the veto also follows views, rules, cascading keys, parent tables, triggers, and `SECURITY DEFINER` functions with those that they call. A function counts as a writer if its body names the table and has a word that writes, or has `EXECUTE`. So it can veto too much; revoking that function from the proxy's role ends that. [Functions in C came later](java-pool-cannot-read-functions-in-c.md).

**Cost:** only in a database that an adapter or proxy uses. The check after each statement took 2 ms with planning on a small catalog, 5 ms with 1,000 tables and functions, and 25 ms when 51 of those were definers. A first version, which read every function's body, took 2.5 s there. The query needs PostgreSQL 12.

**Test:** `tableThatTheProxyMayWriteIndirectlyIsVetoed`, with nine ways that write and six that do not.
