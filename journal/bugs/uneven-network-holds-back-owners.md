# An uneven network holds owners back

Found in the simulator. Open.

## How it showed
Eight hosts get 2,400 transactions a second, over a network whose round trips take 16 ms, with a tail of 60. All of them commit. But with four seeds, 3 to 28% of the begins are delayed, and their 99th percentile is 0.6 to 2.7 s.

## The cause
Admission took any slow call for a lack of processors. [That part is fixed](slow-service-holds-back-all-owners.md), and the test passed with its one seed. It failed again after other changes had landed, and so do other seeds. We did not bisect it, so a regression is not ruled out.

The slow start is active in these runs. Probably it takes single slow round trips for a queue (`note_round_trip` in `crates/core/src/overload/slow_start.rs`).

## The fix
One that passed with five seeds [was built and undone](../proved-ids-and-rechecks.md) together with others, and has yet to be tried alone.

## Tests
`a_slow_and_uneven_network_holds_nobody_back` is an expected failure.
