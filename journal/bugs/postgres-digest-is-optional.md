---
state: fixed
---
# If a service behind the PostgreSQL proxy sends no digest, a rollback of its machine can leave its caller with the response of a run that did not commit

Found by an independent check.

## The cause
The proxy never sees the response, so only the service's own call of `amalgam_digest` ties that to a run.

## The fix
Without a digest, the door [confirms its run](plain-carry-misses-a-rollback.md) before the client's `COMMIT` returns. A reader may respond after a `ROLLBACK`, so that now reports the failure too.

## What it costs
One confirmation for each joined call without a digest.

## Tests
`a_call_without_a_digest_ends_well_only_once_its_run_is_confirmed`. No real machine was rolled back. It replaces an expected failure whose service made its response up, which nothing could notice.
