---
state: fixed
---
# A cluster that was restored in place to before its first start repeated its ids

Named by the author of [the fix for added hosts](added-host-repeats-ids-after-a-restore-in-place.md), and confirmed by an independent check.

## How it showed
Each first run on an empty log gave out the same ids, so `amalgam outcome` could answer for another transaction.

## The cause
A cluster's first hosts counted from 1. Nothing in a log tells one that has never run from a copy of it that was put back.

## What was tried first
`b6ee7ef4` began every run at a random number, and was taken back. The checks that one cluster does not take another's transaction for its own need two new clusters to give out one id.

## The fix
`init` leaves a note in the machine's memory, in the place of each host's marker, and a daemon writes over it before it says anything. Only a run that finds the note counts from 1.
No backup carries it, so at most one run does. Every other run begins at a random number. That also covers added hosts, whose own rule is gone.

## What it costs
A host that first starts on another machine than `init` ran on, as another user, or after a reboot has ids as long as those after a restart. `init` takes 4 KB of memory for each host until the next reboot.

## Tests
`a_cluster_that_is_restored_to_before_its_first_start_repeats_no_id` restores one directory twice. As an expected failure it compared two new clusters, which may still share ids.
