# Can the tests fail?

A campaign that finds nothing says little until it has been shown to find something. `scripts/plant-bugs` plants each bug of
`crates/sim/planted.toml` in a scratch copy, and runs the tests that need no real processes.

| option (reasoned) | |
| --- | --- |
| switches in the code | always compile, but put wrong protocols into the product |
| patch files | go stale whenever a neighbouring line changes |
| a mutation tool | thousands of mutants at a minute each, few of them mistakes that a designer would make |
| **a line to find, and its replacement** | of the first 22, one went stale when the commit path was rewritten for speed |

The test command checks that each still fits the code (`--check`), though not that it compiles. A full run tries the 2,000 seeds of `cargo test` first, and the
other tests only if those pass. That takes about 10 minutes on 12 cores, in three shares; with every test for every bug it was over a minute each.
A capitalised word names the simulator's judge that caught a bug, and a long name a scripted test.
These are the first 46, a third of them at `c3c575b` and the rest at `b42fdb1`:

| planted bug | caught by |
| --- | --- |
| The owner hears "committed" before the decision is forced | Answers, seed 4 |
| A host votes before its promise is forced | Durability, seed 13 |
| A guardian acknowledges entries before its fsync | Durability, seed 535 |
| A replica skips the restart gate | Durability, seed 15 |
| The gate hears one replica too few | Conduct, seed 2 |
| A half rebuilt replica's word counts at another's gate | Conduct, seed 6 |
| A leader keeps counting what a restarted replica had acknowledged | `a_forgotten_acknowledgement_does_not_count_whether_it_came_early_or_comes_late` |
| A decision counts in a later term than its id's | Atomicity, seed 33 |
| A decision is forgotten while a host is in doubt about it | Atomicity, seed 1215 |
| A prepared branch presumes abort when its birth host is down | Atomicity, seed 4 |
| A restarted store answers without retaking its in-doubt locks | Durability, seed 35 |
| The decision of a volatile transaction is not logged | Answers, seed 2 |
| A victim is aborted without confirming its cycle | Victims, seed 1042 |
| No sweep looks for the cycles that the quick searches missed | BrokenInTime, seed 837 |
| A vote that forces nothing is not confirmed by the group | Serializability, seed 264 |
| A guardian vouches for a copy that it knows to be replaced | Serializability, seed 556 |
| A superior says that it asks the witnesses, and does not wait for them | Serializability, seed 159 |
| One witness too few is heard | `a_readers_host_asks_its_own_group_only_if_it_has_no_guardians` |
| A host takes every recoverable offer for one without read locks | `an_old_copy_is_refused_at_once_and_stops` |
| A host votes while its early force is still under way | Durability, seed 141 |
| A call reaches a server ahead of the ends that were waiting for it | `an_end_waits_for_the_next_call_but_no_call_waits_for_it` |
| A store claims that its read locks would come back after a crash | `an_offer_says_that_its_locks_are_logged_only_if_it_wrote_every_key_that_it_locked` |
| A pressed host commits on the word of half of the replicas | `two_replicas_are_not_enough_however_often_they_say_so` |
| A replica tells a pressed host of a decision that is not yet on its disk | Answers, seed 1712 |
| A guardian tells a pressed host of a decision that never reached it | Answers, seed 1466 |
| A host that lost its branch and was called again commits the later half | Atomicity, seed 189 |
| A repeated call runs again | Atomicity, seed 8 |
| A late call may take a new lock after readers have let go | Serializability, seed 43 |
| A checkpoint moves the tail past redo that is still in doubt | Durability, seed 3 |
| Records that Raft dropped are not proposed again | Rest, seed 27 |
| Guardians never take over | DecidedInTime, seed 11 |
| A failed fsync is taken for a success | Conduct, seed 161 |
| Guardians do not tell an idle ward of a later term | `an_idle_ward_learns_that_it_was_deposed_although_its_guardians_have_restarted_since` |
| A token is good more than once | Conduct, seed 0 |
| A token's secret is checked only in part | Conduct, seed 5 |
| A transaction goes on after the response to a redeemed token was lost | Atomicity, seed 4 |
| A checkpoint lets go of its locks | Serializability, seed 14 |
| A reader that is asked to vote for a checkpoint lets go | Serializability, seed 40 |
| A host that has missed a checkpoint's commit serves its heir | DecidedInTime, seed 5 |
| The ward writes on after it has proposed a handover | Atomicity, seed 603 |
| A member that finds no replica of its own takes itself for a new one | Conduct, seed 176 |
| Recovery keeps the entries that a replica gave up when it entered an epoch | Conduct, seed 91 |
| A replica that holds a handover vouches for its ward, and counts as a good disk | `a_guardian_that_holds_a_handover_vouches_for_nobody` |
| A removed host's group is dissolved while somebody is in doubt about its commit | `a_removed_hosts_group_answers_until_nobody_is_in_doubt_and_then_goes` |
| A guardian that has lost its seat keeps its replica | Rest, seed 2 |
| A checkpoint that changed nothing writes no decision | `a_checkpoint_that_changed_nothing_keeps_its_heir_when_a_host_has_to_ask_for_the_outcome` |

None survived. In the first run one did, the store's claim about its read locks, and got the test that now catches it.

[Eras](doomed-readers.md), [the lease](old-copies.md#its-answers-before-any-vote) and two other fixes brought 13 more. They were planted at `c27269d`, and none survived.
The first 46 still fit the code there, but were not planted again.

| planted bug | caught by |
| --- | --- |
| A guardian grants another's trial without having found the ward silent itself | Reasons, seed 212 |
| A call reaches its server without a lease | Serializability, seed 243 |
| A successor does not wait for the old copy's lease to run out | Serializability, seed 547 |
| A successor heeds only the leases of the first epoch whose gate it passes | `a_successor_that_passes_the_gate_of_an_ended_epoch_still_outwaits_the_lease` |
| A successor waits out only a short lease, though the log says that it was long | Serializability, seed 547 |
| A host lets go of locks that it has vouched for, and stays in its era | Views, seed 4 |
| A host stays in its era although a server has said that its locks may be gone | `nor_after_its_server_quit` |
| A host starts in the first era, whatever its last run vouched for | Views, seed 146 |
| A host vouches for an era that is not in its ledger | `an_old_copy_cannot_vouch_for_what_its_successor_let_happen` |
| An heir forgets what its inherited locks were vouched for | Views, seed 6 |
| The response to a token is handed over whatever it shows | Views, seed 977 |
| An old copy answers an owner's confirmation | Views, seed 1256 |
| A server is believed about any deadlock | `a_server_is_believed_about_a_deadlock_only_among_its_own_locks_and_in_a_call` |

[Gaps](backfill.md) brought six more. The last four were planted against the replicas' tests alone.

| planted bug | caught by |
| --- | --- |
| A ward opens before it has fetched its servers' records | `an_empty_ward_helps_to_decide_at_once_but_opens_only_when_it_has_its_records` |
| A replica that lacks records counts as a good disk | Rest, seed 875 |
| A replica that takes a later ledger drops the records in its own committed entries | `nothing_is_lost_when_records_are_fetched_slowly`; its own story missed it at first, and was mended |
| A record that was never committed passes for the one that took its name | `a_record_that_was_never_committed_does_not_pass_for_the_one_that_took_its_name` |
| A replica with gaps counts towards the majority that lets a guardian leave | `a_guardian_leaves_only_when_a_majority_has_every_record` |
| A server's scan takes a gap for the end of its records | `a_scan_waits_for_a_record_that_its_host_gave_up_while_it_was_deposed` |

The 2,000 seeds are blind to what needs three faults within one round trip, or an old copy at one exact step. For those the
scripted stories are the real guard, and a clean campaign is weak evidence.
