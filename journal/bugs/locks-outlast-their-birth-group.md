---
state: bound
---
# A transaction that never asked to commit keeps its locks on other hosts while its birth host's group has no majority

Found by an independent check of the manual, and then played in a test.

## How it showed
An owner writes at a store on another host, and then its own group loses its majority. The store hears nothing for as long as that lasts, and no command frees the locks.

## The cause
A store votes with each reply. It cannot know whether the owner has since asked to commit, so it is in doubt.

## The fix
None exists while stores vote with their replies: the store holds the same bits whether or not the lost group has committed. With `coordinator_log = false` it votes only when asked.
A group that loses its majority to SIGTERM [aborts its transactions first](slow-shutdown-leaves-a-store-closed.md).

## Tests
`work_that_never_asked_to_commit_frees_its_locks_without_its_birth_group` is expected to fail. It also demands the abort once the group is back.
