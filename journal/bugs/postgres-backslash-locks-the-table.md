---
state: fixed
---
# A statement with a backslash in a key locked its table

Found by an independent check.

## The cause
What a backslash means depends on a setting, so the adapter gave up.

## The fix
It checks that setting, and that its parser has found the same strings as PostgreSQL would.

## What it costs
Nothing.

## Tests
`a_key_with_a_backslash_locks_only_its_row`.
