# After a power loss, a group without a majority keeps the stores closed that its host has called

Found by an independent check of the manual, and then played in a test. Open.

## How it showed
A store's group loses power while another group has no majority. The store stayed closed until that one was back, although no transaction from there had ever called it.

## The cause
A store's newest commits may be on disk only at their birth hosts. Its log named every host that it had had news of, so it had to ask them all.

## What is fixed
The record of the witnesses now names the birth hosts that have called since the daemon started, and only those are asked. The first vote to each is forced. Beyond 16 it stands for all, so that a wide fleet's cold start costs few forces.

## Why no fix exists for the rest
In one history the silent group has committed a write to any key of the store, just before the power loss. In the other it has not. All disks in reach are the same in both, so a store that opened could lose that commit.
`coordinator_log = false` avoids the wait.

## Tests
`after_a_power_loss_a_store_opens_without_a_group_that_never_called_it` passes. `after_a_power_loss_a_store_opens_without_a_group_that_has_called_it` and the audit's `a_restart_waits_for_nobody` are expected to fail.
