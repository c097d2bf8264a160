# A service whose process hangs does not fail over

Found by an independent reading. Open.

## The cause
A host counts as able while a process holds the server's name. It cannot tell a hung process from a slow handler, since the local protocol has no ping.

## What was tried
Nothing was built. A ping would need every SDK, and would still miss a hung handler behind a live event loop. `service move` works meanwhile.

A service also stays closed while the log of any host on its list has no majority. That cannot change: the silent host may have served since, and have the only new copy.

## Tests
`a_service_whose_process_hangs_fails_over` is expected to fail.
