---
state: fixed
---
# `restore --service` made a copy that was open to all, if the service's list was later than the cut

Found by an independent check, on real processes.

## How it showed
A service got a list after the nightly backup. A user whom it vetoed read its data from the restored copy. The same happened with any cut, if the copy's host had `calls_are_unknown = false`.

## The cause
Only the cut was asked whether the service has a list. And that key counted as a list whatever its value.

## The fix
The command also asks what the service's hosts list now, or listed last. The key counts only if it is true.

## What it costs
Each such restore asks for the hosts' configs.

## Tests
`a_copy_from_before_a_service_had_its_list_needs_one_too`.
