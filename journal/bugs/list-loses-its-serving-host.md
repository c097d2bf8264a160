---
state: fixed
---
# A service's list could lose the host with its data

Found by an independent check.

## How it showed
While the process restarted, `service add` signed a list without its host. Two removals then destroyed the service.

## The cause
The check was skipped whenever no process took calls.

## The fix
A list must keep the host with the newest copy. If no host has the service and one on its list does not answer, that is not known, and the list cannot change.

## What it costs
Nothing.

## Tests
`a_list_keeps_the_host_with_the_newest_copy_while_no_process_runs`.
