# Without `amalgam.unjoined_writes = refused`, a request that goes on after its abort can commit a write through the PostgreSQL proxy: after 10 s, or on a new connection without a pool

Found by an independent check. Open.

## How it shows
A request's join ends, and its transaction aborts. Over 10 s later the request writes again. A service without a pool need not wait, if it has closed the connection that joined.

## Why no fix exists
In one history, that write is the rest of the request. In the other, the request has long been answered, and the write is a timer's in the same process. The proxy gets the same bytes at the same times, and the service is not in its reach. The second write must commit: an abort [may not stop plain writes for good](one-abort-stops-plain-writes-for-a-minute.md).

Only the service can tell them apart. With `amalgam.unjoined_writes = refused`, as in the manual, neither commits unless it is marked.

## Tests
`a_request_that_outlasts_its_abort_commits_nothing_by_itself` is expected to fail.

A second reader has named [a fix that is left to try](../changed-tests.md#the-arguments-that-no-fix-is-possible-read-again).
