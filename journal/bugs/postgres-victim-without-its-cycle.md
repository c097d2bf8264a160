---
state: fixed
---
# A victim of PostgreSQL's own detector was told of a cycle with only itself in it

New.
Found by an independent check.

## How it showed
An independent check could not match such an abort with a real cycle.

## The cause
The adapter passed on all of PostgreSQL's text as one wait.

## The fix
Each line of that text is a wait, and its pid is looked up among the parts. A session that bypasses the adapter has no transaction to name, and is left out.

The audit then found cycles with a member missing, whose transaction had aborted while its backend still waited. Such a cycle may never have stood among living transactions, so
its victim is told `conflict`.

## Tests
`a_victim_of_postgres_is_told_of_all_the_members` and `a_cycle_through_the_backend_of_an_aborted_transaction_is_no_deadlock`.

## An independent check
Its test passed again, and reading the change found no way round it.
