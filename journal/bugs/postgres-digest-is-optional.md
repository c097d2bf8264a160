# If a service behind the PostgreSQL proxy sends no digest, a rollback of its machine can leave its caller with the response of a run that did not commit

Found by an independent check. Open.

## The cause
The proxy never sees the response, so only the service's own call of `amalgam_digest` ties that to a run.

## Why it is open
To demand that call would refuse every service that follows the manual. It was not reproduced with a real rollback: the test only shows that nothing compares the response.

## Tests
`a_response_of_another_run_is_noticed_without_a_digest` is expected to fail.
