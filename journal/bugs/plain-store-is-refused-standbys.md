---
state: fixed
---
# A store with plain two-phase commit was refused standbys

Found by an independent check, on real processes.

## How it showed
`service add` refused a store with `coordinator_log=False`, which the manual recommends. At first only the message was mended.

## The cause
The daemon took any server without that option for one that may keep its state in a database.

## The fix
It also accepts a server that takes previews, as every recoverable store does. Such a server is made to be rebuilt from its records. A volatile store without the option is still refused.

## What it costs
Nothing.

## Tests
`a_store_with_plain_two_phase_commit_fails_over_with_its_commits`.
