---
state: fixed
---
# A half restored service was restored again as if it were whole

Found by an independent check.

## How it showed
It served 120 of 600 items.

## The cause
The command ignored the mark of an unfinished restore.

## The fix
It refuses such a server.

## What it costs
Nothing.

## Tests
`a_half_restored_service_is_not_restored_again_and_can_be_retired`.
