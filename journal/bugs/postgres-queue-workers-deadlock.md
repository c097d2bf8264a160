---
state: fixed
---
# Workers that took jobs with `FOR UPDATE SKIP LOCKED` deadlocked

Found by an independent check.

## The cause
Each got `SHARE` on the table, and then none could write.

## The fix
Such a statement takes `SHARE ROW EXCLUSIVE`.

## What it costs
They take turns.

## Tests
`a_scan_for_update_shares_its_table_with_no_other`.
