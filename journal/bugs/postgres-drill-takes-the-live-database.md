---
state: fixed
---
# A service in a restore drill could take over the live cluster's database

Found by an independent check.

## The cause
It has the same identity, and with no commit since the cut, the database agreed with its log.

## The fix
After each restore point, and at each start, the service forces a record and leaves its position in `amalgam_commits`. A service whose log ends before that is refused, before it writes anything.

A cut may have got no such row, if the service was down or of an earlier version. So in a restored cluster, the service also refuses a database that is still on the timeline that its log last saw.

## What it costs
A force and a commit at each start and cut. A restored cluster now refuses a database that was not recovered to the cut's point, even if it has no later commit.

## Tests
`a_restore_drill_cannot_take_over_the_live_database`, and `a_restore_drill_cannot_take_over_the_database_of_a_service_that_is_down`.
