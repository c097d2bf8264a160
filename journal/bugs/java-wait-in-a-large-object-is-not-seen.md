---
state: fixed
---
# A Java cycle lasts until a deadline if a member waits inside a Blob, a Clob or an unwrapped connection

Known from reading the code, and reproduced by its test.

**How it showed.** Two transactions wrote one large object and one key of a store, in opposite orders. The cycle ended by `timeout`, and the member inside the Blob got only the driver's I/O error.

**Cause.** Those are the driver's own objects, so the pool did not know that a call was under way.

**Fix.** For a session whose objects the program has, the pool asks the database which statement runs. PostgreSQL's large objects and their byte streams now give the abort as their error's cause. They still pass no gate, since the driver itself calls them inside a statement.

**Cost.** A query for each look, while such a session is in a transaction.

**Tests.** `cycleThroughLargeObjectIsBrokenAndItsVictimToldWhy`, `cycleThroughUnwrappedConnectionIsBroken`.
