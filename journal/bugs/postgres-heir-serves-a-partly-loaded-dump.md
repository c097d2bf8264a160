---
state: fixed
---
# A service that took over a PostgreSQL database served a partly loaded dump of release 0.3.0

Found by an independent check.

## The cause
Release 0.3.0 left no row that says that a load is over. A service wrote that row itself if the table had none, and its log named no other file for the table. An heir's log names no file at all, so it took a dump for the former service's own table.

## The fix
A service whose log names no file writes the row only if nobody has taken the database over. An heir of a database that only 0.3.0 has served thus needs [the operator's word](../postgres-loads.md) once.

## Tests
`an_heir_needs_the_word_for_a_dump_of_the_last_release`.
