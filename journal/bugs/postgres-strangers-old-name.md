---
state: fixed
---
# Any user of a database could keep its service from starting, with the name of an old commit

New.
Found by the independent check of [another fix](postgres-strangers-entry.md).

## How it showed
A role with no grants read a name from `pg_prepared_xacts`, and prepared under it once it was free. The service then failed at its next start.

## The cause
The log still had that commit, whose row had gone. So the janitor took the entry for its own, and was not allowed to commit it.

## The fix
A later commit stands for an earlier one even if a stranger has prepared under its name.

## Tests
`a_stranger_who_prepares_under_the_name_of_an_old_commit_stops_nothing`.

## An independent check
By reading only, for the names of the last commit and of earlier ones. Nothing was found.
