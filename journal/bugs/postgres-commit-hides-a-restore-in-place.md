---
state: fixed
---
# A commit just after `pg_restore --clean` hid the loss of earlier commits for good

Found by an independent check.

## The cause
A connection was checked only when it was opened. The new commit's row then vouched for commits that were gone.

## The fix
Each vote, each locking statement that names no key, and each new description of a table compares the file of `amalgam_commits` with the one that the connection was checked on. If they differ, all connections and their transactions end.

## What it costs
One more small statement in a vote's request, and no more round trips. `VACUUM FULL` of that table aborts the running transactions once.

## Tests
`no_commit_hides_that_an_older_dump_was_loaded_in_place`.
