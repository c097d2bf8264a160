---
state: fixed
---
# A Java transaction can see half of a commit through a full-text search in a MariaDB view or routine whose text its pool has not read

Known from reading the code, and reproduced by its test.

**How it showed.** A user without `SHOW VIEW` read a view that searches. Another transaction added a matching row and changed a store. The reader saw the store's change without the row, and committed.

**Cause.** Such a search locks nothing, so [the pool locks its table](java-fulltext-search-sees-a-mix.md). It found searches only in the SQL that it had read.

**Fix.** The text is now only a forecast, and MariaDB is the judge: `Feature_fulltext` counts a session's searches, wherever their SQL is. A search without its locks aborts the transaction as `conflict`. The pool remembers that statement, without its literals, and from then on first locks every table that InnoDB lists with a full-text index. If the user cannot lock one of them, the search is vetoed. The forecast covers all schemas, and each branch renews it if a view, routine or trigger has been made.

**What was rejected.**
- To lock all those tables for every unreadable routine. Each `CALL` would scan them, and two that write them would deadlock.
- To read the count after every statement. That overwrites `FOUND_ROWS()`, `ROW_COUNT()` and the warnings, in each of the three forms that we tried, and fetches the rest of a streamed result. So it is read after statements that reach unreadable SQL, around searches, after errors and at the end. [A rest is caught only then](java-unforeseen-search-is-caught-late.md).

**Cost.** Two more queries for each branch at the default level. As a rule one abort for each such statement in a pool's life. On a server with full-text indexes, a statement that reaches unreadable SQL loses its warnings.

**Tests.** `SearchTest`.
