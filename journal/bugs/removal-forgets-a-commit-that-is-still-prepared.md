---
state: fixed
---
# A removal let the outcome of prepared work be forgotten

Found by an independent check.

## How it showed
A two-phase server that wrote no records had committed work prepared. `fleet remove --dead` did not ask for `fleet settle`.

## The cause
Only servers with records counted as having state elsewhere.

## The fix
`Enrolled` says that a server uses plain two-phase commit, until it is retired. The previous release skips that field, and then judges as it did before, so the protocol keeps its version.

## What it costs
More removals ask for `fleet settle`.

## Tests
`a_removal_asks_for_settling_if_a_two_phase_server_has_written_no_record`.
