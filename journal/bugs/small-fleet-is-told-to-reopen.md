---
state: fixed
---
# In a fleet of five, `status` and the manual advised a `fleet reopen` that is refused

Found by running the manual's examples on a default cluster.

## How it showed
With two of five hosts dead, `status` said that `reopen` gives their groups a majority again. It refused, since too few hosts answered. The example of `refound` was refused likewise, and that of `rescue` named a directory that a new cluster lacks.

## The cause
The advice looked only at each group's survivors.

## The fix
`status` and `fleet show` advise `fleet replace` if too few hosts answer. The manual says how many hosts each example needs.

## What it costs
Nothing.

## Tests
`a_fleet_that_is_too_small_to_reopen_a_log_is_told_to_replace_its_hosts`.
