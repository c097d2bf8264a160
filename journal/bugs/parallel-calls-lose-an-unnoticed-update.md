---
state: fixed
---
# Parallel calls of one transaction can lose an update in PostgreSQL if one reads only another column of the row again, or if they write by TRUNCATE or to a large object.

Found by an independent check.

## How it showed
A call read `n`, and another changed it. The first read only that row's `id`, wrote `n`, and was not vetoed.

## The cause
Any read by the row's key passed for a fresh read of all of it. `TRUNCATE`, large objects and the triggers of an unlocked write were not counted.

## The fix
A second read counts only after a nested call, and only if it returns the row, with the columns of the first. Those other writes are counted. Parallel calls are also vetoed if each has outdated a read of the other's, in different rows.

## What it costs
While calls overlap, an unlocked write with triggers takes two more queries.

## Tests
`a_call_that_reads_only_another_column_again_loses_no_update` and `calls_that_overlap_lose_no_update_that_is_made_in_another_way`.
