---
state: fixed
---
# `COMMIT` in SQL commits part of a Java transaction on PostgreSQL

Found by an independent check.

**How it showed.** A script with its own `BEGIN` and `COMMIT` left its row after the transaction aborted.

**Cause.** To PostgreSQL a branch is an ordinary transaction.

**Fix.** The branch's cursor is `WITH HOLD` and cannot be evaluated, so a plain commit fails, even on an unwrapped connection. Later transactions of the session are read-only. The statement is vetoed as well, because in a failed transaction it succeeds as a rollback.

**Cost.** Such a script is vetoed.

**Tests.** `sqlCommitCommitsNothing`, `commitOnUnwrappedConnectionCommitsNothing`.
