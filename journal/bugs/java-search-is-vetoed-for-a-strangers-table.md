---
state: fixed
---
# A Java program's plain full-text search is vetoed if another database on its server has a full-text table

Found by an independent check.

**How it showed.** A batch of searching updates, or a `WITH` clause that was used twice, never committed.

**Cause.** MariaDB counted more searches than the text has. The pool took that for a hidden one, and wanted every table.

**Fix.** A higher count is accepted if the statement searches, and reaches nothing unreadable.

**Cost.** Beside such a search, [one that the pool has no cause to expect](java-unforeseen-search-is-caught-late.md) is not caught at all.

**Test.** `readableSearchMayRunMoreThanOnce`.
