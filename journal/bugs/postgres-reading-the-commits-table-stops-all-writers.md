---
state: fixed
---
# A reader of `amalgam_commits` stopped every vote

Found by an independent check.

## The cause
The adapter locked it like any other table.

## The fix
It leaves that table out.

## What it costs
Nothing.

## Tests
`the_table_of_commits_can_be_read_beside_writers_and_never_locked`.
