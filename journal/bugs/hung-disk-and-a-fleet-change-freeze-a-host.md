---
state: fixed
---
# A change to the fleet froze a host whose disk hung

Found by an independent check.

## How it showed
It had committed on its guardians until then.

## The cause
The event loop wrote and synced `cluster.changes`.

## The fix
See [the full disk](rotation-closes-a-host-with-a-full-disk.md). New certificates are written, and the config is read, on threads too. The marker's file and the opening of segments were not changed.

## What it costs
Nothing.

## Tests
`a_host_that_cannot_store_a_change_obeys_it_and_is_not_taken_for_dead` covers the thread. No test hangs that file, which takes root; the independent check does.
