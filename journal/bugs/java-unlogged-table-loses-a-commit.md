---
state: fixed
---
# A Java transaction commits a write to an unlogged PostgreSQL table, and a crash then erases that half unnoticed

Found by an independent check.

**How it showed.** After a crash of PostgreSQL, the store had the order and the database had no bill.

**Cause.** The receipt is in a logged table, and nothing looked at the others.

**Fix.** Before the prepare, a write lock on an unlogged table or sequence is a veto, as in the adapter.

**Cost.** A query for each branch. Such tables can be written only outside a transaction.

**Test.** `writeToUnloggedTableIsVetoed`.
