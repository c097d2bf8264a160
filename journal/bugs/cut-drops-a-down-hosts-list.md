---
state: fixed
---
# A cut dropped the list of callers of a host that was down, so its restored service was open to all

Found by an independent check, on real processes.

## How it showed
Two hosts had the same list, and one changed it while the other was down. After a restore a stranger wrote on that other host.

## The cause
A changed key was replaced by what all other hosts share, and deleted if they share nothing.

## The fix
The config comes from [one function](../one-source-for-a-hosts-config.md). The others' changes may take a right away, but never give one.

## What it costs
A right that the others gained meanwhile must be given to that host again.

## Tests
`a_cut_keeps_the_list_of_a_host_that_is_down_while_anothers_changes`, and the tests in `last_config.rs`.
