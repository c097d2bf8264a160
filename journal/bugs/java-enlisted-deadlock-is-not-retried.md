---
state: fixed
---
# `transact` does not try again after the database's own deadlock on a connection that a Java program enlists itself

Found by an independent check.

**How it shows.** The transaction is rolled back, and the driver's error comes out of `transact`. Nothing is lost.

**Cause.** Those statements pass through no code of ours, so the error counts as the program's own answer.

**What is left to try.** To try again if the error's SQLSTATE is 40001 or 40P01. It was not built. That error may also be of a connection outside the transaction, whose earlier work would then be repeated.

**Fix.** [Databases take part only through a pool](../java-databases.md), and their own connections are refused. A pool tries again after such a deadlock.

**Tests.** `databaseCannotBeRegisteredUnchecked` and `connectionOfDatabaseCannotBeEnlisted`.
