---
state: fixed
---
# A stopped service pinned every host that had ever been on its list

Found by an independent check.

## How it showed
`fleet remove` of a former standby was refused.

## The cause
Without a running process, the command assumed the worst.

## The fix
If all hosts on the newest copy's list answer, that list counts.

## What it costs
Nothing.

## Tests
`a_stopped_service_does_not_pin_a_host_that_has_left_its_list`.
