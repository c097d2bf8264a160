---
state: fixed
---
# A commit through the proxy raised no error and stored nothing, after a nested block had failed

Found by an independent check.

## The cause
psycopg only logs a failed `ROLLBACK TO`. The proxy then answered `COMMIT` with the tag `ROLLBACK`, which drivers ignore.

## The fix
A block that failed at a refusal of the proxy's or the adapter's answers its `COMMIT` with an error.

## What it costs
Nothing.

## Tests
`a_commit_fails_if_only_the_proxy_has_spoiled_its_block`.
