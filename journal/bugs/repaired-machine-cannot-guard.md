---
state: fixed
---
# A repaired machine joined the failure domain of the host that had left it

Found by an independent check.

## How it showed
With six hosts on six machines, `grow` refused.

## The cause
A domain is named for its machine, and the replaced host had taken that name along.

## The fix
`add` chooses a name that no host has.

## What it costs
Nothing.

## Tests
`a_machine_that_is_added_again_does_not_share_the_domain_of_the_host_that_left_it`.
