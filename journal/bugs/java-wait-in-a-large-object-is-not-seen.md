# A Java cycle lasts until a deadline if a member waits inside a Blob, a Clob or an unwrapped connection

Known from reading the code, and reproduced for a Blob by its test. Open.

**How it shows.** At READ COMMITTED on PostgreSQL, two transactions write one large object and one key of a store, in opposite orders. The cycle ends by `timeout`, and not by `deadlock` within 3 s. A transaction that aborts inside the Blob gets the driver's I/O error there, and not the reason.

**Cause.** Those are the driver's own objects, so the pool does not know that a call is under way.

**Left to try.** Proxies for large objects and their streams.

**Test,** which is expected to fail: `expectedToFailCycleThroughLargeObjectIsBroken`.
