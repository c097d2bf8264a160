---
state: fixed
---
# `fleet refound` said "copying" while its new members waited for the operator

Found by an independent check.

## How it showed
Hosts that had been replaced earlier in their present run waited for the dead ward, until the command gave up.

## The cause
Such a host counts as a replacement in each later seat, [for a reason](late-replacement-in-a-reopened-group.md). Only `status` said so.

## The fix
At first the commands only printed what each member waited for. But a replacement must be heard by all only so that no member goes on with its old instance. The dead ward cannot: `--machines-off` names it, its certificate is void, and its successor must first hear the other members.
So `refound` and `reopen` now tell the members which hosts are off. One that all the others have heard then goes on.

## What it costs
One more kind of order, which daemons of 0.2.0 ignore. Those still wait for `vouch --old-machines-are-off`.

## Tests
`the_last_resort_gives_seats_to_hosts_that_were_replaced_earlier` and `a_reopening_gives_seats_to_hosts_that_were_replaced_earlier`.
