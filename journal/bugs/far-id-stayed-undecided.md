---
state: fixed
---
# After a group is restored whole, a transaction of its lost run can stay undecided

Found by an independent check, by reading, and then played in a test.

## How it showed
A voter asked about an id of the birth host's present term that was far ahead of those given out. It was told "undecided", for as long as the term lasted.

## The cause
A host passes over such an id, which aborts it. But it looked only 2^32 ids ahead, and [a repeated term](restore-in-place-repeats-transaction-ids.md) starts its ids anywhere below 10^12.

## The fix
It looks 10^12 beyond the last id and the last possible start.

## Tests
`an_id_from_a_lost_run_of_the_same_term_is_decided_however_far_ahead_it_is`.
