# `fleet refound` said "copying" while its new members waited for the operator

Found by an independent check. Fixed.

## How it showed
Hosts that had been replaced earlier in their present run waited for the dead ward, until the command gave up.

## The cause
Such a host counts as a replacement in each later seat, [for a reason](late-replacement-in-a-reopened-group.md). Only `status` said so.

## The fix
`refound` and `reopen` print what each member waits for, which names `vouch --old-machines-are-off`. The wait itself stays, since only the operator knows that the old machines are off.

## What it costs
Nothing.

## Tests
`the_last_resort_says_that_hosts_which_were_replaced_earlier_need_the_operators_word`.
