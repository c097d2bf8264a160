# Can the tests fail?

A campaign that finds nothing says little until it has been shown to find something. `scripts/plant-bugs` plants each bug of
`crates/sim/planted.toml` in a scratch copy, and runs the tests that need no real processes.

| option (reasoned) | |
| --- | --- |
| switches in the code | always compile, but put wrong protocols into the product |
| patch files | go stale whenever a neighbouring line changes |
| a mutation tool | thousands of mutants at a minute each, few of them mistakes that a designer would make |
| **a line to find, and its replacement** | of the first 22, one went stale when the commit path was rewritten for speed |

The test command checks that each still fits the code (`--check`). A full run tries the 2,000 seeds of `cargo test` first, and the
other tests only if those pass. That takes about 10 minutes on 8 cores; with every test for every bug it was over a minute each.
These are all 31, at `d8b84a9`:

| planted bug | caught by |
| --- | --- |
| The owner hears "committed" before the decision is forced | Answers, seed 9 |
| A host votes before its promise is forced | Durability, seed 5 |
| A guardian acknowledges entries before its fsync | Durability, seed 419 |
| A replica skips the restart gate | Rest, seed 4 |
| The gate hears one replica too few | Conduct, seed 160 |
| A half rebuilt replica's word counts at another's gate | Answers, seed 441 |
| A leader keeps counting what a restarted replica had acknowledged | `a_forgotten_acknowledgement_does_not_count_whether_it_came_early_or_comes_late` |
| A decision counts in a later term than its id's | Atomicity, seed 274 |
| A decision is forgotten while a host is in doubt about it | Atomicity, seed 217 |
| A prepared branch presumes abort when its birth host is down | Atomicity, seed 5 |
| A restarted store answers without retaking its in-doubt locks | Durability, seed 10 |
| The decision of a volatile transaction is not logged | Answers, seed 4 |
| A victim is aborted without confirming its cycle | Victims, seed 117 |
| No sweep looks for the cycles that the quick searches missed | BrokenInTime, seed 240 |
| A vote that forces nothing is not confirmed by the group | Serializability, seed 159 |
| A guardian vouches for a copy that it knows to be replaced | a rare path is never reached |
| A superior says that it asks the witnesses, and does not wait for them | Serializability, seed 583 |
| One witness too few is heard | `an_old_copy_is_refused_at_once_and_stops` |
| A host takes every recoverable offer for one without read locks | `an_old_copy_is_refused_at_once_and_stops` |
| A host votes while its early force is still under way | Durability, seed 13 |
| A call reaches a server ahead of the ends that were waiting for it | `an_end_waits_for_the_next_call_but_no_call_waits_for_it` |
| A store claims that its read locks would come back after a crash | `an_offer_says_that_its_locks_are_logged_only_if_it_wrote_every_key_that_it_locked` |
| A host that lost its branch and was called again commits the later half | Durability, seed 194 |
| A repeated call runs again | Atomicity, seed 0 |
| A late call may take a new lock after readers have let go | Serializability, seed 251 |
| A checkpoint moves the tail past redo that is still in doubt | Durability, seed 5 |
| Records that Raft dropped are not proposed again | Rest, seed 8 |
| Guardians never take over | DecidedInTime, seed 1 |
| A failed fsync is taken for a success | Conduct, seed 746 |
| Guardians do not tell an idle ward of a later term | `an_idle_ward_learns_that_it_was_deposed_although_its_guardians_have_restarted_since` |

None survived. In the first run one did, the store's claim about its read locks, and got the test that now catches it.

The 2,000 seeds are blind to what needs three faults within one round trip, or an old copy at one exact step. For those the
scripted stories are the real guard, and a clean campaign is weak evidence.
