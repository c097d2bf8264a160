---
state: fixed
---
# A backup called its cut whole although the database lacked a commit

Found by an independent check.

## How it showed
After a failover to a standby that had lagged, the service refused every call. `amalgam backup` still succeeded, and `--keep` deleted the last cut that could be restored.

## The cause
The restore point was made on a connection whose history nobody had checked.

## The fix
After making the point, the service checks the database as it does for a new connection, and reports a refusal as that point's failure.

## What it costs
One more reading of `amalgam_commits` for each cut. Commits do not wait for it.

## Tests
`a_database_that_lacks_a_commit_gets_no_whole_cut`.
