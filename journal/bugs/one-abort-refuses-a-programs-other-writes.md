---
state: fixed
---
# If a transaction aborted before a request's response, the PostgreSQL proxy refused that process's unmarked writes: for 10 s, or until it ended

Found by an independent check.

## The cause
A program has one connection for requests, and one for a job. In one history the response was lost, and the write is the job's. In the other the caller gave up, and it is [the rest of that request](postgres-second-commit-on-a-new-connection.md). The proxy could not tell them apart, and refused both.

## The fix
[Their logins tell them apart](../postgres-unjoined-writes.md). A connection that cannot join is never refused for another's request.

## Tests
`no_request_stops_a_job_of_its_program`.
