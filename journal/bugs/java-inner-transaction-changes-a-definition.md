---
state: fixed
---
# A suspended Java transaction goes on after its inner one has changed a PostgreSQL function, enum or table that it had read

Found by looking for the adapter's wrong answers in Java's pool.

**How it showed.** The outer transaction shares its turn with the inner one, and should have been vetoed. It was not, so it could see two versions of a function, an enum or a table's heirs. It also missed a weaker inner transaction's write, if that had `quote_all_identifiers` on.

**Cause.** The two compared tables by their printed names, and nothing but tables. The same setting changed the name under which the pool notes a table, so that its replacement went unnoticed.

**Fix.** Tables are compared by their oids. A new heir counts as a write to its parent, and a change to any function or enum vetoes the others that share the turn. Before its last checks, a branch goes back to its session's own `search_path` and quoting.

**Cost.** One more query at a commit that shares its turn. An inner transaction that makes an unrelated function vetoes its outer one.

**Tests.** `outerTransactionIsVetoedHoweverItsInnerOneChangesWhatItRead` and `tableThatThePoolReplacesIsToldFromOneThatAnotherSessionReplaces`.
