---
state: fixed
---
# After a full-text search, a Java pool overwrites FOUND_ROWS() and ROW_COUNT()

Found by an independent check.

**How it showed.** A search found 7 rows, and `CALL note(FOUND_ROWS())` committed 1.

**Cause.** [The check for hidden searches](java-hidden-fulltext-search-sees-a-mix.md) came first if the next statement reached unreadable SQL, or used `GET DIAGNOSTICS`.

**Fix.** It now comes after such a statement. One that both reads the count and searches is vetoed.

**Cost.** That veto. `getWarnings` is still empty after a statement that reaches unreadable SQL.

**Test.** `countOfSearchIsRightInUnreadableRoutineAndInDiagnostics`.
