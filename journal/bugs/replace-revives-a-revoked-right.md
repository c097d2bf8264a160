---
state: fixed
---
# `fleet replace` brought back a right that all hosts had revoked

Found by an independent check.

## How it showed
An old copy of the config had `access.clients`, and the revoked user could write again.

## The cause
Only the keys that the other hosts still had were compared.

## The fix
A right or a weakened safeguard that no other host has stops the command. Any other key may be that host's own. So it counts as outdated only if another host's old copy had the same value, and none has it now. That is noted beside the copy, since the other copies are then replaced.

## What it costs
A host that alone grants such a right needs `--config`.

## Tests
`replace_stops_at_a_right_that_no_other_host_grants_any_more` and `a_right_that_was_revoked_is_not_restored_on_a_host_that_was_down_at_the_cut`.
