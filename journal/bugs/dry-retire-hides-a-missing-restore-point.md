---
state: fixed
---
# A `retire` that only counted made backups forget a database

Found by an independent check.

## How it showed
The next backup exited with 0, without a restore point.

## The cause
The command attached like a server, and its default traits were logged.

## The fix
Nothing is logged until it deletes the records.

## What it costs
Nothing.

## Tests
`a_retire_that_only_counts_hides_no_missing_restore_point_and_the_last_whole_cut_stays`.
