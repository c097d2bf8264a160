---
state: open
kind: wrong answer
---
# A cluster that is restored in place to before its first start repeats its ids

Named by the author of [the fix for added hosts](added-host-repeats-ids-after-a-restore-in-place.md), and confirmed by an independent check, in a test only.

## How it shows
Each first run on an empty log gives out the same ids, so `amalgam outcome` can answer for another transaction.

## The cause
A cluster's first hosts count from 1. Nothing tells a log that has never run from a copy of it that was put back.

## What was tried
`b6ee7ef4` began every run at a random number, which ended this. But Java's `transactionOfAnotherClusterIsNotTakenForOurs` needs two clusters to give out one id, and counted for ever to get there.
The fix was taken back, since there was no time to replace that test with one as strict.

## Tests
`a_cluster_that_is_restored_to_before_its_first_start_repeats_no_id` is expected to fail.
