# An owner that is set back with its machine can be shown a mix, and does its work again

New. Open.

## How it showed
After a machine is reverted to a snapshot with its memory, an owner there that was in mid-transaction can be shown a mix, before that transaction aborts. If the transaction had
committed since the snapshot, the owner's retry does the work a second time.

A story in memory shows the mix. By the code, a server there may also undo its part of a commit in a database on another machine, if the snapshot fell between its own vote and its host's.

## The cause
[Pledges](bug-set-back-forgets-what-was-not-logged.md) bind a host towards other hosts, and towards an owner that has asked to commit. But the machine's processes go back with it. The owner
still believes in locks that its other self has given up, and nothing was logged when it did.

## The fix
None exists for the repeated work: an owner that is set back to before it began is a client that sends its request again, and only a key of the application's can tell.
The mix would take a pledge of every abort before any lock is freed, and a poll before every reply. A host without a majority could then break no cycle, against promise 3, so that was not done.

## Tests
`a_reader_that_is_set_back_with_its_host_is_not_shown_what_followed_its_own_abort` is expected to fail.
