# An owner that has lost a lock can see a later commit and miss an earlier one, if it has another call outstanding or its host has just been deposed

Found by reading, and then played in a test. Open.

## How it showed
The owner has read one key, and loses its lock. One transaction overwrites that key, and a later one changes another, with no lock or host in common. The owner is shown the second. It cannot commit, and `confirm` fails.

## The cause
The news of a lost lock travels only with locks and calls.

## What is fixed
If a transaction rests on several hosts, its root now *rechecks* them before it shows a reply (`txn/branch/recheck.rs`).
- A branch that has not voted can lose its locks alone, as when PostgreSQL or its adapter restarts. It gets a confirmation, which takes one and a half round trips. That closes the case that was found.
- A store has voted, and keeps its locks until the birth group aborts the transaction. The root can miss that only if it was deposed or rolled back. So it has an entry proved, if its last proof is twelve round trips old.

With these packets and those of begins, a small fleet on a full network recovered too slowly, until a congested host spaced its entries up to 12 ms apart, in place of 8.

## What is left
While another call is outstanding, no branch gets a confirmation. An independent check showed that it could bring a ballot which names a running call, so that a quick reply waited for a slow one. Of parallel calls, only the last reply is rechecked.

A takeover and two commits take about twelve round trips. They can be quicker on other links than the root's, and a machine that is frozen or rolled back does not count the time.

## What was tried
We built a proof after every reply, which closes that. It adds a round trip to each stage of calls while locks are held, and six packets. Two fault tests then failed: `hot_keys_at_their_limit_recover_from_a_pause_even_if_no_owner_can_yield`, and
`small_fleets_and_those_without_guardians_recover_from_a_full_network`, with 444 commits where 540 are due. Starting the proof as the return arrives saves half of that round trip, and both still failed, with entries up to 8 or 32 ms apart.
The first also failed with a limit of six round trips. `PROOF_ROUND_TRIPS_MAX = 0` gives the whole fix, for whoever accepts slower hot keys.

## Tests
`an_owner_that_has_lost_a_lock_sees_commits_in_the_order_of_real_time` and `an_owner_whose_host_was_deposed_unnoticed_sees_commits_in_the_order_of_real_time` pass.
`an_owner_far_from_its_guardians_sees_commits_in_the_order_of_real_time` is expected to fail.
