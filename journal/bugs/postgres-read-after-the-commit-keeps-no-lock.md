---
state: fixed
---
# Through the PostgreSQL proxy, a request's read after its joined `COMMIT` kept no lock, so its owner could commit having seen half of a transfer

Found by an independent check.

## The cause
Such a read ran in a transaction of the proxy's own, which ended at once. Its value still went into the response. Even `amalgam.unjoined_writes = refused` stopped only writes.

## The fix
[A joining connection uses no table outside a join](../postgres-unjoined-writes.md), also through views, functions and errors that are caught.

## Tests
`the_rest_of_a_request_neither_reads_nor_writes` and `no_way_to_a_table_is_open_outside_a_join`.
