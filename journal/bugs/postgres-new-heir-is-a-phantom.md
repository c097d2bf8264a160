---
state: fixed
---
# A PostgreSQL table got its first heir, and with it new rows, while others had locked its keys or values

Found by an independent check of [locks by value](../postgres-values.md).

## How it showed
One transaction read a table by an index. Another ran `CREATE TABLE .. INHERITS`, and put a row with that value into the heir, without waiting. The reader's answer had changed.

## The cause
A table with heirs is locked whole, but that is decided when it is read. To add an heir PostgreSQL takes `SHARE UPDATE EXCLUSIVE`, which does not wait for those who lock rows. And the heir's writers claim values under the heir's name.

## The fix
Such a statement is undone, and run again under an `EXCLUSIVE` lock on the parent. It also counts as a write of the parent, for readers who have rolled back to a savepoint.
An unlocked statement, or a session that bypasses the adapter, still takes only PostgreSQL's lock.

## What it costs
`ANALYZE` of a table with heirs takes that lock too, if it goes through the adapter.

## Tests
`a_table_gets_no_heir_while_its_keys_or_values_are_locked`.
