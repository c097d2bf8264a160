---
state: fixed
---
# After `ROLLBACK TO`, a dropped partition changed what the transaction had read

Found by an independent check.

## How it showed
It counted a partitioned table in a savepoint that it rolled back. A job dropped a partition, and a second count differed. A replaced view did the same.

## The cause
What was read stayed locked only by tables and keys. A dropped partition counted under its own id, and a view under none.

## The fix
A transaction that rolls back a read keeps the whole catalog as it is, so every definition waits for it.

## What it costs
A migration waits for such a transaction, even if it concerns other tables.

## Tests
`no_change_to_a_tables_family_or_name_passes_its_readers` and `random_statements_wait_for_each_other_or_commute`.
