---
state: fixed
---
# `restore --service` refused the service of a host that had died before an upgrade from a log format before 8

Found by an independent check.

## The cause
The last commits of such a log may be only at their birth hosts, in parts without names, and `Ledger::settle` gave up on those.

## The fix
The command settles them as that host's own recovery would: it adds the committed records beyond the log's end, and ends open transactions as their birth hosts say.

## What it costs
Nothing.

## Tests
`the_service_of_a_host_that_died_before_the_upgrade_is_restored_alone`.
