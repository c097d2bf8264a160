---
state: fixed
---
# A deadlock through a PostgreSQL row's second sharer was missed if no key named the row, and its writer shared it too or that sharer waited in the same database

Found while the search for sharers was being built.

## The cause
[The search for sharers](postgres-sharer-without-a-key.md) needs the row, and an idle connection to ask. A writer that shares the row itself has no lock that names it. And a sharer that waits in the same database cannot be asked.

## The fix
To cancel the writer shows the row in its error. That was built once, and made false victims.

Now a writer that has waited for 1 s behind a possible sharer takes a wider lock, in the adapter. Its statement does not end before all who may share the row, and cannot be asked, have voted or ended. Those waits are real, so the detector may be told of them. Whoever has only locks that keys name counts only if it shares every row that can be the one. [One case is left](postgres-sharer-of-one-of-several-rows.md).

## What it costs
In that case a writer may wait for a transaction that shares another row of the table, and if that one waits for the writer, one of them is aborted.

## Tests
`a_cycle_through_a_second_sharer_is_broken_although_nothing_names_its_row` was the expected failure, and passes unchanged. `a_cycle_through_a_second_sharer_is_broken_although_that_waits_in_the_same_database` is for the other half.
