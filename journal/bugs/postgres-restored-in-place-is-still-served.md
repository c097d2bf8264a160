---
state: fixed
---
# Open connections went on serving a database that the service had refused

Found by an independent check.

## The cause
The janitor only logged its refusal.

## The fix
Any failed check of the history ends all open connections and their transactions. New ones are checked afresh.

## What it costs
Nothing.

## Tests
`open_connections_stop_serving_once_the_database_is_refused`.
