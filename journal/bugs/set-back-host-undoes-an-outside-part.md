---
state: fixed
---
# A machine that was set back could have a database on another machine undo its part of a commit

New.
Found by the independent check of [another fix](set-back-forgets-what-was-not-logged.md).

## How it showed
A machine was reverted to a snapshot with its memory, and its PostgreSQL server, being elsewhere, was not. Within a second the service rolled back every transaction that it had prepared since the snapshot and not yet
finished, whether or not it had committed. And if the snapshot fell between any server's vote and its host's, the host could tell that server "aborted" in one history, and let the transaction commit in the other.

## The cause
[Pledges](set-back-forgets-what-was-not-logged.md) bound a host towards other hosts and its owners. Its servers were taken to go back with it, but what they do to another machine does not.

## The fix
- A host pledges an abort before it tells a server that has voted, offered a vote or been asked for one. It need not if the birth group has logged the abort, or if the server uses the coordinator log, and so keeps all in the log. A host that cannot force asks the birth group instead.
- The janitor writes and forces a record before it rolls back what it does not know. Once the host has passed on a vote that it has since forgotten, that force cannot succeed.

A server of one's own that clears up outside its log must do as the janitor does.

## What it costs
Such a server keeps its locks for one more force after an abort, and for as long as neither its own group nor the birth group answers. A prepared transaction that is left to the janitor waits for its own host's majority.

## Tests
`a_host_that_was_set_back_has_no_server_undo_its_part_of_a_commit` and `nor_does_it_commit_what_a_server_has_undone` revert a root and a superior. `what_a_service_does_not_know_is_undone_only_once_its_log_has_been_forced`
runs PostgreSQL, but reverts nothing: it prepares under the service's name while the host has no majority.

## An independent check
Both stories fail without the pledge. In three new ones a voter still hears within 2 s with a hung disk, with a dead birth host and no majority of its own, and after a long cut has healed; a full disk and the janitor were not tried.
Two ways round the fix were found: [a forgotten commit](set-back-host-takes-a-forgotten-commit-for-an-abort.md) and [an offer that is still on its way](set-back-host-undoes-an-unread-offer.md). Both are fixed.
