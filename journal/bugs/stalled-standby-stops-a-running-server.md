---
state: fixed
---
# A standby whose log had no majority stopped a running server

Found by an independent check.

## How it showed
`service add` accepted it, and the first claim waited for its group.

## The cause
The check asked whether the host had ever opened.

## The fix
It must be open now. That alone did not do: an idle host does not notice that it has lost its majority. So most replicas of its log must also answer the command.

## What it costs
Nothing.

## Tests
`a_host_without_a_majority_is_no_standby_and_serves_nothing`.
