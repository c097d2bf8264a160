---
state: fixed
---
# After a restart of PostgreSQL, Java's `transact` fails once for each idle connection

Found by an independent check.

**How it showed.** Four of six orders failed with SQLSTATE 57P01, and no retry.

**Cause.** The pool counted on `XAResource.start` to notice, which sends nothing in that driver.

**Fix.** A session answers a query before it is lent. An error after which it no longer answers is a `failure`.

**Cost.** Nothing beyond the check of receipts.

**Tests.** `lostSessionsAreReplacedAndTheirWorkIsRepeated`.
