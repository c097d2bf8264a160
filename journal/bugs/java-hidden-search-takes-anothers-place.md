---
state: fixed
---
# A Java transaction can see half of a commit through a full-text search that its user cannot see, if the same statement spells another that does not run

Known from reading the code, and reproduced by its test.

**How it showed.** A view, routine or trigger that the user can read led, with its definer's rights, to one that the user cannot even list, and that one searched. The SQL that the pool could read had as many searches that did not run, as in a comment or a branch that was not taken. The hidden search had no lock, and the transaction committed. The same happened across two statements that share one check, as before `FOUND_ROWS()`. And outside a transaction, such a search missed an acknowledged commit whose branch was still prepared.

**Cause.** MariaDB counts a session's searches, but does not say of which tables. The pool trusted a count that was as foreseen.

**Fix.** It trusts the count only if MariaDB is sure to count every foreseen search: each is in the text of one plain statement. MariaDB counts those as it resolves names. That held in 18 forms that were tried, such as `0 AND MATCH`, an unused `WITH` and a subquery's `ORDER BY`. Otherwise a statement that may hide a search first locks all tables with a full-text index. Outside a transaction it waits for the prepared branches.

**What was rejected.** To suspect every definition of another user. A search in any view that an administrator has made would [be vetoed for a stranger's table](java-search-is-vetoed-for-a-strangers-table.md). So a view hides nothing from a read if it calls no stored function, and the user can list all that it reads.

**Cost.** A search in a view, routine or trigger, beside any other definition of another user, locks all those tables. It is vetoed if the user may not read one. Each reading of the catalog also lists the tables' names.

**Tests.** `hiddenSearchBesideOneThatNeverRunsKeepsWritersOut`, `hiddenSearchAfterOneThatNeverRunsKeepsWritersOut`, `hiddenSearchOutsideTransactionsWaitsForAnAcknowledgedCommit`, and for ordinary use `searchThatCanHideNoOtherCommitsBesideStrangersTable`.
