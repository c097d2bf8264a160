---
state: open
kind: hang
---
# A deadlock through a PostgreSQL row's second sharer can be missed if no key names the row, and its writer shares it too or that sharer waits in the same database

Found while the search for sharers was being built.

## The cause
[The search for sharers](postgres-sharer-without-a-key.md) needs the row, and an idle connection to ask. A writer that shares the row itself has no lock that names it. And a sharer that waits in the same database cannot be asked.

## Why it is open
To cancel the writer shows the row in its error. That was built once, and made false victims.

## Tests
`a_cycle_through_a_second_sharer_is_broken_although_nothing_names_its_row` is expected to fail.
