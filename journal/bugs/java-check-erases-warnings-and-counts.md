---
state: fixed
---
# A Java pool's check for searches erases a statement's warnings, and FOUND_ROWS() after a comment with a semicolon

Found by an independent check.

**How it showed.** Beside a long `CREATE TABLE .. SELECT`, an `INSERT IGNORE` had no warnings, and `ROW_COUNT()` aborted. After a search, `/* a; b */ SELECT FOUND_ROWS()` gave 1 for 7. A search that set a column named `row_count` was vetoed.

**Cause.** While a lock hid a part of the catalog, every statement was followed by the pool's check, and nothing kept its warnings. The pattern for questions about the last statement knew no comments.

**Fix.** A partial catalog needs no check, now that [it is read again](java-unforeseen-search-is-caught-late.md). Before a check, the pool saves the warnings for `getWarnings`. SQL that asks for them aborts as `conflict`, and its next try locks in place of the check. Comments and strings are left out before the patterns are applied.

**Cost.** One query after a checked statement that has warnings.

**Tests.** `checksLeaveTheWarningsRight`, `commentsAndColumnsAreNotMistakenInQuestionsForCounts`, `tableThatIsBeingMadeHoldsUpNoTransaction`.
