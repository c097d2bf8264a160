---
state: fixed
---
# Five rare kinds of read took no lock

Found by an independent check.

## The cause
They were a materialized view behind a caught error, a unique index that is stricter than `=`, a float that equals several keys, `DO NOTHING` with a repeated key, and a read that prunes all partitions after an unlocked one.

## The fix
Each now locks its table, or its view. So does a statement whose comments the parser may read otherwise than PostgreSQL. The partitioned table must be named in the statement's text.

## What it costs
Table locks for those statements.

## Tests
`a_read_that_only_seems_to_name_its_rows_is_locked`, and `a_parameter_that_equals_several_keys_locks_them_all`.
