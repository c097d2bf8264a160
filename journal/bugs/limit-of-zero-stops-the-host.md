---
state: fixed
---
# A limit of 0 was accepted, and stopped all work

Found by an independent check.

## How it showed
For one limit, not even `reload` could undo it.

## The cause
Limits had no ranges.

## The fix
Each must be 1 or more.

## What it costs
Nothing.

## Tests
`reload_goes_on_past_a_host_that_is_down_and_refuses_a_limit_of_zero`.
