---
state: fixed
---
# `fleet show` and `status` passed a host that an unfinished removal had closed

Found by an independent check.

## How it showed
Every call to it failed, and both exited with 0.

## The cause
Neither counted that state as trouble.

## The fix
Both do, and `show` names the two ways on.

## What it costs
Nothing.

## Tests
`show_and_status_report_a_removal_that_is_unfinished`.
