# Parallel calls of one transaction can lose an update in PostgreSQL if one reads only another column of the row again, or if they write by TRUNCATE or to a large object.

Found by an independent check. Open.

**Kind:** loses data.

**Steps:** A call reads `n`, and another call changes it. The first reads only that row's `id`, and then writes `n`. It is not vetoed. Seen once each: the same for `lo_get` and `lo_put`, and for `TRUNCATE` and `INSERT`.

**Cause:** `Calls::note` in `calls.rs` takes any read by the row's key for a fresh read of the whole row. Large objects and `TRUNCATE` are not in the counts that it is given. By reading, neither is an update that a trigger or function makes within an unlocked `INSERT`.

**Test:** `a_call_that_reads_only_another_column_again_loses_no_update` is expected to fail.
