---
state: fixed
---
# A psycopg client that leaves a nested block with `raise Rollback` loses its whole transaction through the proxy, and gets no error.

Found by an independent check.

**Kind:** loses data.

**Promise:** `ROLLBACK TO` is refused, so a client whose transaction ends without an error has its rows.

**Steps:** In `with db.transaction():`, insert an order. In a nested `with db.transaction():`, `raise psycopg.Rollback`, as psycopg's manual shows. Both blocks end with no exception, and the order is gone. PostgreSQL itself stores it. Any statements after the nested block are skipped too.

**Repeats:** 2 of 2 runs on PostgreSQL 15, and 1 of 1 on 18, at 388816f0. It also shows at f5844a5e.

**Control:** it raises nothing in the nested block. That passes.

**Cause:** psycopg only logs the refused `ROLLBACK TO`, and lets `Rollback` pass on. The outer block takes it for its own, sends `ROLLBACK`, and swallows it. `is_spoiled` in `proxy/session.rs` fails only a `COMMIT`, which never comes. psycopg ignores an error of `ROLLBACK` too, but then lets `Rollback` reach the program. So failing the `ROLLBACK` of a block that `ROLLBACK TO` has spoiled should tell it, as would real savepoints.

**Fix:** After a refused `ROLLBACK TO`, the block's `ROLLBACK` ends it with an error too.

**Test:** `a_block_that_could_not_go_back_to_its_savepoint_ends_with_an_error`. `ROLLBACK TO` itself [now works](postgres-rollback-to-is-refused.md).
