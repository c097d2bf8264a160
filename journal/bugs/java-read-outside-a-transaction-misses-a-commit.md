---
state: fixed
---
# A read on a Java pool outside any transaction misses an acknowledged commit

Known from reading the code, and reproduced by its test.

**How it showed.** While a committed branch was still prepared, such a read gave the old rows.

**Cause.** It takes no locks.

**Fix.** It first waits for the branches that are prepared. Locking always was rejected: a read under Spring's `NOT_SUPPORTED` would wait for its own suspended transaction. So MariaDB's queries lock only after 0.5 s.

**Cost.** One query for each read. On PostgreSQL such a statement fails after 10 s while a branch is stuck.

**Tests.** `readOutsideTransactionsWaitsForAnAcknowledgedCommit`.
