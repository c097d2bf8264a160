---
state: fixed
---
# A Java pool's cycle is not broken if one member waits while PostgreSQL describes its statement, as it does whenever Spring's JdbcTemplate gets a null argument.

Found by an independent check.

**How it showed.** Spring calls `getParameterMetaData` to learn a null's type, and that waited for a locked table. Both members aborted as `timeout` after 10 s.

**Cause.** The pool looked for a wait only during the calls that it knew to run SQL.

**Fix.** It looks during every call on a connection, statement or result. Describing a statement also counts as running one, so it starts the branch. [A wait in a large object](java-wait-in-a-large-object-is-not-seen.md) is still missed.

**Cost.** Two more volatile writes for each call, not measured.

**Tests.** `cycleThroughDescribedStatementIsBroken`, `cycleThroughGetterThatFetchesCursorIsBroken`.
