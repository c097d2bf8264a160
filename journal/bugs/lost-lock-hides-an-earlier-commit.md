# An owner that has lost a lock can see a later commit and miss an earlier one, before it aborts

Found by reading, and then played in a test. Open.

## How it showed
The owner has read one key, and the server's restart takes its lock. One transaction overwrites that key, and a later one changes another, with no lock or host in common. The owner is shown the second. It cannot commit, and `confirm` fails.

## The cause
The news of a lost lock travels only with locks and calls.

## What was tried
A recheck of the locks before every reply [was built and undone](../proved-ids-and-rechecks.md).

## Tests
`an_owner_that_has_lost_a_lock_sees_commits_in_the_order_of_real_time` is expected to fail.
