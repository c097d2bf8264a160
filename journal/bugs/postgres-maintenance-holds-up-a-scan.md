---
state: open
kind: delay
note: >
  That is `VACUUM`, an autovacuum against wraparound, or `CREATE INDEX CONCURRENTLY`. Statements by a key or an index go on.
---
# A PostgreSQL statement that locks a whole table waits until maintenance of that table has ended

Found by an independent check. It was worse then: a read by an index needed that lock too, and every writer queued behind it.
Now [such a read locks its values](../postgres-values.md), and a scan waits outside PostgreSQL's queue. It still keeps its connection, so enough scans can fill the pool.

## The cause
Every mode of lock that stops writers also conflicts with that of a vacuum.

## Why it is open
| option | verdict |
| --- | --- |
| A claim on the whole table, in the adapter | It would neither stop nor notice a session that bypasses the adapter. To notice one takes two scans of a table that is large, or its vacuum would be short |
| Leave a second connection waiting for `SHARE`, which keeps new writers out | PostgreSQL reorders that queue to break a cycle, and a writer then passes without a sign |

Both would trade a delay for a wrong answer. Neither was built.

## Tests
`maintenance_holds_up_no_scan` is expected to fail. `a_scan_that_waits_for_maintenance_holds_up_no_writer` and `a_cycle_through_maintenance_is_broken` pass.
