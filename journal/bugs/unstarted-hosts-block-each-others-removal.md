---
state: fixed
---
# Two hosts that had never run blocked each other's removal

Found by an independent check.

## How it showed
Each was refused, since the other could not say whether it needed that log.

## The cause
Hosts that had left no trace were waited for.

## The fix
They are left out.

## What it costs
Nothing.

## Tests
`two_hosts_that_never_ran_do_not_block_each_others_removal`.
