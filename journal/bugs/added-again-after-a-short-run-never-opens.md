---
state: fixed
---
# An added host that had run without opening never opened after a second `fleet add`

Found by an independent check of [another fix](add-cannot-be-repeated.md), which had caused it.

## How it showed
A new host ran for two seconds while a guardian was down, and its machine was lost. `replace` said to add it again. The new directory then waited for `vouch`, with every host up.

## The cause
The guardians had met the first directory's run. The second also said that it founded the group, so it looked like an old copy of the first.

## The fix
If every guardian has a replica that never had an entry, `add` makes an empty log. That [founds the group on their word](added-host-has-one-copy.md).

## What it costs
Such a host waits for all its guardians, even after `grace_s`.

## Tests
`a_host_that_has_run_without_opening_can_be_added_again`.
