---
state: fixed
---
# A named service that was gone for good failed `status` for ever, and the advised command was refused

Found by an independent check, on real processes.

## How it showed
`amalgam retire` refused its server, so the data and the alert stayed.

## The cause
No decree could end a service.

## The fix
`amalgam service retire` signs one, and each host then deletes its copy. `status` advises that.

## What it costs
A field in a decree, from protocol 13.

## Tests
`a_named_service_that_is_gone_for_good_is_retired_as_status_advises`.
