---
state: fixed
---
# After a planned switchover of MariaDB, a Java pool's read goes to the former primary, and misses an acknowledged commit

Found by an independent check.

**How it showed.** That server stayed up as a lagging replica. A pool that only read met no error that would move it.

**Cause.** Nothing asked whether the server was still a primary.

**Fix.** The pool asks whenever it lends a session, and before each read outside a transaction.

**Cost.** A query each time. A primary answers no reads through a pool while it is `read_only`.

**Test.** `demotedPrimaryAnswersNoRead`.
