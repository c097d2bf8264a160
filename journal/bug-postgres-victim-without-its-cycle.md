# A victim of PostgreSQL's own detector was told of a cycle with only itself in it

New. Fixed.

## How it showed
An independent check could not match such an abort with a real cycle.

## The cause
The adapter passed on all of PostgreSQL's text as one wait.

## The fix
Each line of that text is a wait, and its pid is looked up among the parts. A session that bypasses the adapter has no transaction to name, and is left out.

## Tests
`a_victim_of_postgres_is_told_of_all_the_members`.
