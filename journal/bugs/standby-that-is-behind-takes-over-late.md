---
state: open
kind: hang
note: >
  In one planned move of twelve, a transaction used up its retries.
---
# A service of 1 GB can take over 5 s to fail over if its standby has fallen behind

Found by our own benchmark.

## How it showed
A service of 1 GB [took over 7.6 s](../service-names.md), where 5 s are required. Its host was killed just after all of that had been written.

## The cause
A standby opens only once all records are in its own log.

## The fix
Following, and wider windows of pages, [were built](../moving-records.md), and bring the usual case to 0.1 s. They cannot help a standby that has only just started: 1 GB takes 8 s on a link of 1 Gbit/s, and a store needs all its records before it answers.
Holding commits back until the standbys have them would bound the rest, but then the slowest standby would set the service's pace. That was not built.
So this is a limit of capacity: the records are not on that host, and no rule about claims brings them sooner. A standby [no longer falls behind](../large-stores.md) through a checkpoint or a restart of its daemon.

In the same benchmark, one transaction used up its 17 tries in one of twelve planned moves. That has not been traced, and has no test.

## What it costs
Nothing was changed.

## Tests
`a_standby_that_is_far_behind_takes_over_within_five_seconds` is expected to fail. It has a slow link in place of a large service.
