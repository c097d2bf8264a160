---
state: fixed
---
# A read of MariaDB through a Java pool misses an acknowledged commit if it is spelled unusually, or its session has a weaker level

Found by looking for [PostgreSQL's misread texts](java-text-hides-a-commit.md) in MariaDB.

**How it showed.** Outside a transaction, `/*!50000SELECT ..*/` and `VALUES (f())` did not wait for a prepared branch, and gave the old value.

**Cause.** The pool looked for a few words, each with a boundary before it. A version in a comment leaves no boundary, which also hid `AGAINST` and `CALL`. And a query that goes ahead with locks took none if the program had lowered its session's level.

**Fix.** `MariaDbText` parts a version from its word, and counts `DO`, `SET` and `VALUES` with a call, and any block, as reads. A query that goes ahead sets its own level. A search whose strings depend on `sql_mode` takes the wider lock if it may hide another.

**Cost.** Outside a transaction, those statements now wait for prepared branches too.

**Tests.** `everyReadOutsideTransactionsSeesAnAcknowledgedCommit` and `searchLocksItsTableWhateverItsSettingsAndSpelling`.
