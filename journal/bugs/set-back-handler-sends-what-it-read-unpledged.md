# A server that takes its own locks and pledges none can show a bearer a mix, if its machine is set back

New. Open.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
A handler on a server of one's own has a request with a token under way, takes a lock without calling `pledge_lock`, and sends on what it reads. If its machine is reverted with its memory to just before that lock, the bearer may be shown a mix.
No owner is shown it, and the stores, Python's `Locks` and the PostgreSQL service [are safe](set-back-issuer-forgets-what-it-sent.md).

## The cause
The lock is taken and the value leaves with no word to any daemon.

## The fix
Neither a daemon nor the SDK can mend it. They hold the same bits as if the handler had not yet read, and in that case they must let a writer in. To keep all writers from a server while one of its handlers has a token out would
stop that server for each request. So the server must call `pledge_lock`, or by the protocol send `Force`, between the lock and the read.

## Tests
`nor_if_it_is_a_handler_that_takes_its_lock_without_a_word` is expected to fail. Its twin with a `Force` passes.
