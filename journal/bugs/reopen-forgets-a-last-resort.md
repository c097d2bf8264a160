---
state: fixed
---
# A reopening after a last resort stopped all backups, and then closed healthy hosts

Found by an independent check, on real processes.

## How it showed
`refound` lost a commit of a dead host, and its log was reopened before that host was replaced. Every cut then failed, and after `replace` the host and its witnesses refused to serve.

## The cause
Only the roster said that the commit was given up, and the reopening overwrote that.

## The fix
One function now reads the last resort from any later roster: only that takes an epoch beyond a multiple of 1,000. Backups, `rescue` and the ward all use it.

## What it costs
A group that is reopened after 1,000 moves also passes for refounded, so hosts do not check what they had seen of it before.

## Tests
`a_reopening_does_not_forget_what_the_last_resort_has_given_up`.
