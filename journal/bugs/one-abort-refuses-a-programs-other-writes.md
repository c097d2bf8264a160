---
state: open
kind: delay
---
# If a transaction aborts before a request's response, the PostgreSQL proxy refuses that process's unmarked writes: for 10 s, or until it ends if the request's `COMMIT` had succeeded

Found by an independent check.

## How it shows
A program has one connection for requests, and one for a job. A request's transaction aborts, and the job's writes fail with 0A000. That lasts for 10 s if the join has failed, and until the process ends if it had ended well. The code of 1b8ef2bc does not have it.

## What is fixed
An abort after the response refuses nothing, and neither does an owner on another host that is slow to decide. The proxy [now hears of responses](postgres-write-long-after-an-abort.md). The test is `an_aborted_request_stops_no_job_of_its_program`.

## Why the rest stays
In one history the response was lost, and the write is the job's. In the other the caller gave up, and it is [the rest of that request](postgres-second-commit-on-a-new-connection.md). The proxy and the daemons get the same bytes at the same times. To commit half of a request is worse.
A job avoids it with `amalgam.unjoined_writes = allowed`, or an `application_name` of its own.

## Tests
`a_request_whose_response_is_lost_stops_no_job_of_its_program` is expected to fail.
