# A service that was said to have stopped for good takes its database back if that is restored to before its successor

New. Open.

## How it showed
A PostgreSQL service moves to another host, and its name on the first is not retired. If the database is later restored to before the move, and the first service is started again after all, reads miss the successor's commits.
The successor refuses such a database.

## The cause
The move changed the database and the successor's log, and nothing else. So the first service finds its log and its database exactly as if nobody had followed it, and no check of those two can tell.

## The fix
A move has to change the first service's log. `amalgam retire` does that, and so does removing its host: [it is then a newcomer](bug-postgres-former-service-needs-no-word.md), and is refused. The refusal that asks for the operator's word now says so.
Nothing enforces it.

It was tried whether a successor could, by calling the former name. It cannot: on a running cluster a retired name failed with the very error of one that was only stopped, and a removed host with that of one that was only down. A name that was
still running had its handler called. Nor can the first service refuse every database that was started while it was away, since any reboot does that.

Left to try, each with a new request between hosts: the successor asks whether that name still has a log, or has that host mark the log as followed. With either, no service could move while its host is merely down, and a predecessor in another cluster
would still rest on the operator's word. Only the second would let the test pass as it is.

## Tests
`a_service_that_was_followed_does_not_come_back_on_a_disk_from_before_that` is expected to fail.
