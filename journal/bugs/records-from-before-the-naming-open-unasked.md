---
state: fixed
---
# After a last resort from a replica older than `service add`, the service opened with old data

Found by an independent check, on real processes.

## How it showed
A read got the value from before the naming, although `refound` had said that the service would stay closed.

## The cause
The first host doubted only if it had no records at all.

## The fix
It asks [the one rule](../one-rule-for-lost-copies.md), whatever records it has.

## What it costs
Nothing.

## Tests
`records_from_before_a_service_was_named_do_not_open_after_the_last_resort`.
