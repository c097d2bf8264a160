---
state: fixed
---
# No backup could be taken between `fleet add` and the first start

Found by an independent check.

## How it showed
The command gave up.

## The cause
The new log had no leader.

## The fix
A log of which no guardian has an entry, after all hosts are armed, counts as empty.

## What it costs
Nothing.

## Tests
`a_host_that_was_added_and_never_started_holds_up_no_backup`.

## What is left
While one of its guardians is down, or with one replica, nothing shows that the host has never run. The backup then fails, as for any log that it cannot read.
