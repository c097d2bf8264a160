---
state: fixed
---
# A cut that was dated in the future stopped all pruning

Found by an independent check.

## How it showed
`--keep` deleted nothing.

## The cause
It stopped at the first cut that had not expired.

## The fix
Each cut is judged by itself, and one from the future is reported.

## What it costs
Nothing.

## Tests
`old_cuts_are_deleted_beside_one_that_is_damaged_and_dated_in_the_future`.
