---
state: fixed
---
# A host that was down during `fleet refound` opened a service with its superseded copy

Found by an independent check, on real processes.

## How it showed
The service had failed over, committed, and lost that log. When its first host came back with a process waiting, reads got the value from before the failover.

## The cause
A claimer looked for last resorts in its own rosters, which gossip fills only two seconds after a start. The refounded group answered like one that had never had a copy.

## The fix
Each answer to a claim carries the epoch of its group's last resort, and [the one rule](../one-rule-for-lost-copies.md) takes that.

## What it costs
One optional field in an answer. A host of 0.4.0 does not send it, so the race stays until that host is upgraded.

## Tests
`a_host_that_was_down_during_the_last_resort_does_not_open_its_old_copy`, and the model in `crates/core/tests/lost_copies.rs`.
