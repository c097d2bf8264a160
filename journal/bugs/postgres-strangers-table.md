---
state: fixed
---
# The adapter used a table of commits that a stranger had made

New.
Found by the independent check of [another fix](postgres-strangers-entry.md).

## How it showed
A role that may create tables in `public` made `amalgam_commits` before the service's first start. It could then forge the history, or have a trigger run with the service's rights.

## The cause
The adapter asked only whether the table was there.

## The fix
Its owner must be one of the service's roles, or have the rights of the login role or of the owner of the database or the schema. A service that is a superuser does not count all roles as its own. Otherwise the database is refused, with advice.

## What it costs
A successor with an unrelated login role must be given the table.

## Tests
`a_table_of_commits_that_a_stranger_has_made_is_refused`.

## An independent check
By reading only, also for a view of that name, and for a table that is made between the look and the `CREATE`. Nothing was found.
