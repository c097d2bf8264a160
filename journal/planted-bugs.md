# Can the tests fail?

A campaign that finds nothing says little until it has been shown to find something. `scripts/plant-bugs` plants each bug of
`crates/sim/planted.toml` in a scratch copy, and runs the tests that need no real processes.

| option (reasoned) | |
| --- | --- |
| switches in the code | always compile, but put wrong protocols into the product |
| patch files | go stale whenever a neighbouring line changes |
| a mutation tool | thousands of mutants at a minute each, few of them mistakes that a designer would make |
| **a line to find, and its replacement** | of the first 22, one went stale when the commit path was rewritten for speed |

The second column is the first of the 2,000 seeds of `cargo test` that fails, and its judge. The third counts the other tests that
fail. Rows with a star were run after offers and witnesses came in, and the others before. Bugs that the file has gained since are
not listed here.

| planted bug | the simulator | other tests |
| --- | --- | --- |
| The owner hears "committed" before the decision is forced | Answers, seed 8 | 1 |
| A host votes before its promise is forced * | Durability, seed 13 | 1 |
| A guardian acknowledges entries before its fsync | Durability, seed 23 | 1 |
| A replica skips the restart gate | Durability, seed 7 | 4 |
| The gate hears one replica too few | Durability, seed 163 | 3 |
| A half rebuilt replica's word counts at another's gate | Atomicity, seed 40 | 1 |
| A leader keeps counting what a restarted replica had acknowledged | none | 1 |
| A decision counts in a later term than its id's | Atomicity, seed 77 | 4 |
| A decision is forgotten while a host is in doubt about it | Atomicity, seed 231 | none |
| A prepared branch presumes abort when its birth host is down | Atomicity, seed 13 | 1 |
| A restarted store answers without retaking its in-doubt locks | Durability, seed 114 | 2 |
| The decision of a volatile transaction is not logged | Atomicity, seed 5 | 1 |
| A victim is aborted without confirming its cycle | a rare path is missed; Victims only at seed 2784 | 1 |
| No sweep looks for the cycles that the quick searches missed | BrokenInTime, seed 1014 | 3 |
| A vote that forces nothing is not confirmed by the group * | Serializability, seed 94 | 3 |
| A guardian vouches for a copy that it knows to be replaced * | Serializability, seed 635 | 2 |
| A store claims that its read locks would come back after a crash * | none | **none**; now 1 |
| A host that lost its branch and was called again commits the later half * | Atomicity, seed 1611 | 1 |
| A repeated call runs again | Atomicity, seed 13 | 1 |
| A late call may take a new lock after readers have let go | Serializability, seed 181 | 1 |
| A checkpoint moves the tail past redo that is still in doubt | Durability, seed 3 | 1 |
| Records that Raft dropped are not proposed again | DecidedInTime, seed 71 | 5 |
| Guardians never take over | DecidedInTime, seed 55 | 3 |
| A failed fsync is taken for a success * | Rest, seed 1696 | a test of the log hangs |

One survived, and got its test: `an_offer_says_whether_a_restart_would_bring_back_all_its_locks`.

The 2,000 seeds are blind to what needs three faults within one round trip, or an old copy at one exact step. For those the
scripted stories are the real guard, and a clean campaign is weak evidence.
