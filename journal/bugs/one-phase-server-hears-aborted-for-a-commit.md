---
state: fixed
---
# A one-phase server heard that a transaction had aborted, although its owner had heard that it committed

Found by an independent check.

## How it showed
No two-phase server wrote. A host between the owner and a `Standard` server was paused, so the server's host asked for the outcome, and was told that the transaction had aborted.

## The cause
No log recorded the commit of a transaction that changed nothing, even if some host needed the outcome.

## The fix
Such a transaction forces its decision if another host has a `Standard` or `Delayed` server in it. That costs it one force. To remember the commit only in memory would not do, since the birth host may be the one that fails.

## Tests
`a_one_phase_server_that_misses_a_readers_commit_hears_of_it_later`.
