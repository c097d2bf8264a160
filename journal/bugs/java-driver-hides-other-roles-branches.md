---
state: fixed
---
# A Java read outside a transaction misses a commit if PostgreSQL's driver does not list other roles' prepared branches

Suspected by an independent check, and not reproduced, since no such driver was at hand.

**Cause.** The read waited for the branches that `XAResource.recover` lists. Newer drivers are said to list only those of their own role.

**Fix.** The pool reads `pg_prepared_xacts` itself.

**Cost.** None.

**Test.** `readOutsideTransactionsNeedsNoListFromTheDriver`.
