---
state: fixed
---
# What a function set for the session ended with its transaction

Found while a related fault was being fixed.

## The cause
The proxy keeps a client's settings, and did not know of that one. After `SELECT set_tenant('bob')`, the next transaction ran as the earlier tenant.

## The fix
It looks for such settings in a `DO` block, and in the functions that a statement names, and reads them back. A computed name, or a function that another calls, is still missed.

## What it costs
Up to two round trips for a statement that names no key.

## Tests
`what_a_function_sets_for_the_session_lasts`.
