---
state: open
kind: delay
note: >
  Bind SQLAlchemy's session to one connection.
---
# The PostgreSQL proxy refuses an ORM's read of its own rows after a joined `COMMIT`

Left by [the fix for its hang](postgres-orm-read-after-commit-hangs.md).

## How it shows
With SQLAlchemy's defaults, `session.commit()` returns the connection to its pool, and the next use of an object reads its row again. A joining connection [reads no table outside a join](../postgres-unjoined-writes.md), so that fails at once, and the error names the ways out.

## Why no fix exists
In one history that read is the request's own, whose response waits for it. In the other the request is slow to respond, and the pool has given its connection to a thread that reads the same row. The proxy gets the same bytes at the same times, and no response has arrived in either.
The first needs the new value. The second must not get it, since the transaction may yet abort. To fail that reader's `COMMIT` would come too late: SQLAlchemy ends a read with `ROLLBACK`, and has used the value by then.

## Tests
`a_request_may_read_its_own_row_after_its_commit` is expected to fail.
