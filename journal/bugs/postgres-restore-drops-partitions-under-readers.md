---
state: fixed
---
# While a dump was loaded, readers committed sums of a table that was losing its partitions

Found by an independent check.

## How it showed
`pg_restore --clean` ran beside the service. For up to a second, readers got every sum from none of the partitions to all.

## The cause
The only sign by then is that `amalgam_commits` has lost its key, and only the sweep looked for that. A scan also checked for a replaced table only at its vote, after its reply.

## The fix
The check that follows each scan, and that precedes each vote, now needs that key. A scan checks its tables before it replies.

A partition that is restored by itself is missing between its `DROP` and its `ATTACH`. That looks like any other session's upkeep, so it stands until a sweep finds the new table.

## What it costs
One lookup in `pg_index` within a request that was sent anyway.

## Tests
`nothing_is_read_once_a_restore_has_dropped_the_key_of_the_table_of_commits` and `a_scan_of_a_table_that_was_restored_by_itself_gives_no_reply`.
