---
state: fixed
---
# A read with `= ANY(ARRAY[$1])` locked one key, although the parameter was a list

Found by an independent check.

## How it showed
Two transactions each saw one seat of three taken, took another, and committed.

## The cause
Each member of `ARRAY[..]` was taken for one value, and a parameter or a cast could be an array there.

## The fix
Only the operand of `ANY` itself may be an array. Anything else locks the table. So does a statement with a list under `array_nulls = off`, or any under another `client_encoding`.

## What it costs
Such statements lock their table.

## Tests
`an_array_within_an_array_locks_all_its_keys`.
