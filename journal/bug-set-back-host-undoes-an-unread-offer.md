# A machine that is set back can have a server undo a vote that it had offered and prepared elsewhere

New. Open.

## How it showed
A server of one's own that prepares on another machine and *offers* its vote can be told "aborted" of a commit, if its machine is reverted to a snapshot from between that prepare and its host's reading of the reply.
It then undoes its part, unless it had finished before the revert. The PostgreSQL service offers nothing, and a server that keeps all in the log is set back with it, so neither is affected.

## The cause
[An abort is pledged](bug-set-back-host-undoes-an-outside-part.md) only for servers that the host knows to have voted. One whose offer is still on its way counts as working, and hears at once.

## The fix
Tried: pledge the abort also for every plain two-phase server that has a call in hand. The story below then passes, but `a_handler_is_shown_no_mix_by_its_own_calls` fails, and the run of all stories was stopped unfinished after a minute.
It would also keep a deadlock victim's locks for one more force, or for as long as no group answers.

Left to try: have a server say when it attaches that it offers, and hold back the end only for those. Until then such a server should wait to be asked, or write and force a record before it undoes anything.

## Tests
`a_host_that_was_set_back_has_no_server_undo_an_offer_that_was_on_its_way` is expected to fail.
