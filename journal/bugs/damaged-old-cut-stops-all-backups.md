---
state: fixed
---
# One damaged manifest ended a series of backups

Found by an independent check.

## How it showed
The command exited after each first cut.

## The cause
Pruning failed on it, and that was fatal.

## The fix
The series goes on, and names the file. No piece is deleted meanwhile, since that cut may need it.

## What it costs
Nothing.

## Tests
`old_cuts_are_deleted_beside_one_that_is_damaged_and_dated_in_the_future`.
