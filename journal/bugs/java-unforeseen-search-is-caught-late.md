# A Java transaction can see half of a commit, through a full-text search that its pool had no cause to expect

Known from reading the code, and reproduced by its test. Open.

**How it shows.** The search is in a view or routine that was made after the branch began, that the statement reaches only after a `USE` with `session_track_schema` off, or that only another definition may call. Its rows are shown. The transaction aborts as `conflict` at its commit at the latest, and a later try takes the locks. But if the same statement also has a readable search, it commits. That can also happen with a definition that a metadata lock hid when the pool last read the catalog.

**Cause.** MariaDB counts every search, but [reading that count spoils the last statement's `FOUND_ROWS()`, warnings and streamed rows](java-hidden-fulltext-search-sees-a-mix.md). So the pool reads it at once only where it suspects a search.

**What was tried.** `SHOW STATUS`, a query of `SESSION_STATUS`, and a `SET` from that. Each overwrote `FOUND_ROWS()`, which would give wrong answers to programs that never search.

**Test,** which is expected to fail: `expectedToFailSearchThatCouldNotBeForeseenShowsNothing`.
