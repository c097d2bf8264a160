---
state: fixed
---
# `fleet discard --on` panicked for a host that does not exist

Found by an independent check.

## How it showed
`fleet vouch --on` reported success for one.

## The cause
Neither checked the host.

## The fix
Every order does.

## What it costs
Nothing.

## Tests
`orders_for_a_host_that_does_not_exist_are_refused`.
