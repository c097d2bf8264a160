---
state: fixed
---
# `rotate --authority` deleted the old key when only one host knew the new one

Found by an independent check, on real processes.

## How it showed
Four of five hosts died just before the decree came. The fifth then died for good, and the four came back. Every command failed, since the directory had no key for their authority.

## The cause
The key was dropped as soon as the arbiter had the decree.

## The fix
It is dropped only once a majority has that. Otherwise the command stops there, and says which hosts it needs.

## What it costs
Nothing.

## Tests
`the_old_key_is_kept_while_only_one_host_knows_the_new_authority`.
