---
state: fixed
---
# A cluster that was restored in place to before its first start repeated its ids

Named by the author of [the fix for added hosts](added-host-repeats-ids-after-a-restore-in-place.md), and confirmed by an independent check.

## How it showed
Each first run on an empty log gave out the same ids, so `amalgam outcome` could answer for another transaction.

## The cause
A cluster's first hosts counted from 1. Nothing tells a log that has never run from a copy of it that was put back.

## The fix
Each run of a daemon begins at a random number. Only stories and the simulator still count from 1.

## What it costs
The ids of a new cluster are as long as those after a restart.

## Tests
`a_cluster_that_is_restored_to_before_its_first_start_repeats_no_id`.
