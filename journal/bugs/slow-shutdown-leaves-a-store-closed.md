# If busy hosts got SIGTERM more than a second apart, a store could stay closed until another group was back

Found by an independent check of the manual, and then played in a test. Fixed.

## How it showed
Two guardians of a birth host stop, and its owner then asks to commit. The other hosts stop later. A store at which that transaction has read and written stayed closed at its next start, until the birth host's group ran.

## The cause
A stopping guardian [waits only a second for its ward](three-needless-waits.md). The ward then decided nothing, so the store stopped in doubt, with read locks that it cannot take again.

## The fix
A ward counts a guardian as gone once that has waited for 700 ms. If that leaves no majority, it aborts its own transactions while it still can, and begins none until a majority is back.

## What it costs
Those transactions abort as `failure` 300 ms sooner. A force that takes longer than that still leaves them in doubt, as after a crash.

## Tests
`a_store_opens_without_its_birth_group_after_hosts_have_stopped_seconds_apart` and `a_host_begins_nothing_from_when_its_majority_stops_until_that_is_back`.
