# A service that was said to have stopped for good takes its database back if that is restored to before its successor

New. Open.

## How it showed
A PostgreSQL service moves to another host, and its name on the first is not retired. If the database is later restored to before the move, and the first service is started again after all, reads miss the successor's commits.
The successor refuses such a database.

## The cause
The move changed the database and the successor's log, and nothing else. So the first service finds its log and its database exactly as if nobody had followed it, and no check of those two can tell.

## The fix
A move has to change the first service's log. `amalgam retire` does that, and so does removing its host: [it is then a newcomer](bug-postgres-former-service-needs-no-word.md), and is refused. The refusal that asks for the operator's word now says so.
Nothing enforces it. Left to try: the successor asks its cluster whether that name still has a log. No service could then move while its host is merely down, and a predecessor in another cluster would still rest on the operator's word.

## Tests
`a_service_that_was_followed_does_not_come_back_on_a_disk_from_before_that` is expected to fail.
