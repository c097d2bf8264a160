---
state: fixed
---
# `fleet readdress` took names that the hosts could not look up

Found by an independent check.

## How it showed
The old links hid that until a restart.

## The cause
Only the operator's machine tried them.

## The fix
Each daemon looks them up first. One of the previous release skips that order.

## What it costs
Nothing.

## Tests
`readdress_refuses_names_that_only_the_operators_machine_knows`.
