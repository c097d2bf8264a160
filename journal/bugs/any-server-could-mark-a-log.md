---
state: fixed
---
# Any server could keep a stopped PostgreSQL service from starting

New.
Found by the independent check of [another fix](postgres-predecessor-on-an-old-disk.md).

## How it showed
A server of any user sent `Follow` for a stopped service of any host. That service then refused to start until an operator gave a word, and said that its database might have been restored. It could be done again at every stop.

## The cause
[The request](postgres-predecessor-on-an-old-disk.md) asked only that its sender be a server.

## The fix
It now takes a right of its own, `access.successors`, on the asker's host. The daemon's user and root have it anyway. The adapter's refusal says which list lacks its user.

To hold the same name would not do as the right, since many hosts have a `billing` with a database of its own. Nor would an admin's, which changes nothing beyond its host.

## What it costs
A service that runs as a user of its own needs that entry for the one start at which it takes a database over. No earlier version had the request, so no running service loses anything.

## Tests
`only_a_server_whose_user_is_named_for_that_may_have_anothers_log_marked`.

## An independent check
On real processes. A server of another user, which had the right to its own name, was refused for its own host and for another, with the name of the list. Root's was answered. A user who is on that list was not tried.
