---
state: fixed
---
# What a query, function or procedure leaves in a session reaches the next Java transaction

Found by an independent check.

**How it showed.** `SELECT ... INTO @price` showed an aborted transaction's value to the next. Settings, locks and temporary tables stayed too.

**Cause.** The pool judged SQL by its first word.

**Fix.** That rule is gone. Each session is reset by the database, and gets its first settings back. MariaDB's driver hides the reset behind an option, so the pool calls it by reflection, and checks with a variable that it has happened. A session that cannot be reset is closed.

**Cost.** Two to four round trips for each lease. Other databases than MariaDB and PostgreSQL get a new connection each time.

**Tests.** `reusedSessionKeepsOnlyWhatItsUrlHasSet`, `functionLeavesNothingInTheSession`.
