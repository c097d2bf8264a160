---
state: fixed
---
# After `ALTER ROLE .. SET`, transactions got the old or the new default by chance

Found by an independent check.

## The cause
A backend reads its defaults once, and the pool kept it for ever.

## The fix
No connection is reused after a commit that changed the catalog. The janitor watches for defaults that other sessions set.

## What it costs
New connections after each migration.

## Tests
`a_new_default_reaches_every_later_transaction`.
