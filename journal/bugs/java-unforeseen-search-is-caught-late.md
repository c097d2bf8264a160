---
state: fixed
---
# A Java transaction can see half of a commit, through a full-text search that its pool had no cause to expect

Known from reading the code, and reproduced by its tests.

**How it showed.** The search was in a view, routine or trigger that was made after the branch began, that a lock had hidden when the pool read the catalog, that only another definition may reach, or that lay behind a `USE` of which the driver was not told. Its rows were shown, and the transaction aborted only at its commit. Beside a readable search, it committed.

**Cause.** [Reading a session's count of searches spoils its last statement's `FOUND_ROWS()`](java-hidden-fulltext-search-sees-a-mix.md), so the pool read it at once only where its forecast saw a cause. And it trusted a forecast from an old or partial catalog.

**What was tried.** `SHOW STATUS`, a query of `SESSION_STATUS`, and a `SET` from that. Each overwrote `FOUND_ROWS()`.

**Fix.** After each statement, another session reads the count of the whole server, which spoils nothing. If that has risen, the catalog is brought up to date, and the forecast made again. The statement's own metadata locks keep what it has reached from being changed or hidden. A search that is new in the second forecast aborts as `conflict` before it shows a row.
If the statement reaches another user's definition, its session's count is read too. A `USE` is now seen in the SQL.

**Cost.** One more query for each statement at the default level, on a session that a pool's branches share, and two while anybody searches. If a statement that reaches another user's definition streams, or has `SQL_CALC_FOUND_ROWS`, it first locks all tables with a full-text index.

**Fixed later.** [A hidden search that takes the place of a foreseen one](java-hidden-search-takes-anothers-place.md).

**Tests.** The four in `SearchTest` that call `assertLocksOrAborts`.
