# Can the tests fail?

A campaign that finds nothing says little until it has been shown to find something. `scripts/plant-bugs` plants each bug of
`dev/sim/planted.toml` in a scratch copy, and runs the tests that need no real processes.

| option (reasoned) | |
| --- | --- |
| switches in the code | always compile, but put wrong protocols into the product |
| patch files | go stale whenever a neighbouring line changes |
| a mutation tool | thousands of mutants at a minute each, few of them mistakes that a designer would make |
| **a line to find, and its replacement** | of the first 22, one went stale when the commit path was rewritten for speed |

The test command checks that each still fits the code (`--check`), though not that it compiles. A run puts a faulty copy of each function behind a switch, in the scratch
copy only, so one build serves every bug; a build for each took over a minute. It then tries the scripted tests, and the 2,000 seeds of `cargo test`
(with `--quick`, only for what those miss). The 30 bugs of the last table take about 7 minutes on 8 cores.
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
| A host vouches for an era that is not in its ledger | `views::nor_if_machines_are_never_set_back` |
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

## Named failpoints
The choice above was reversed when there were 174 bugs. Each matched a line of source, so every rewrite failed CI, and `--check` could not see that one (`start-reads-twice`) no longer compiled.
Each is now `planted!("name")` in the source. An ordinary build compiles that to `false`, so the compiler checks the faulty code and then drops it. The feature `amalgam-planted/enabled` makes it read `PLANTED_BUG`.

| option (reasoned) | |
| --- | --- |
| the `fail` crate | its macro returns early or runs an action, while most of these bugs change one condition; and it takes a lock at each use |
| **a macro that is a `bool`** | fits into any condition. The price is wrong protocols in the product's source, about 400 lines |

Two bugs needed state of their own, and live in `core/src/host/planted.rs`. A few changed slightly: `gate-waits-for-ever` and `no-sweep` now wait without end, and not a thousand times as long.

## The coordinator log
Six bugs went with the witnesses and the pressed hosts, 25 were fitted to the new transaction manager, and [the coordinator log](coordinator-log.md) brought 30.
These are the 30, planted just before `b8e5598`. A seed's course changes with the code, so the numbers say only how rare a catch is.

| planted bug | scripted test | simulator |
| --- | --- | --- |
| A host votes implicitly before its trust is forced | `no_vote_counts_until_the_trust_in_its_birth_host_is_forced` | Durability, seed 15 |
| Trust in one term of a birth host is taken for trust in its later terms | `nor_does_one_for_a_later_term_of_the_birth_host` | Durability, seed 1236 |
| Trust that is granted again counts at once, since the ledger has yet to see its withdrawal | `nor_does_trust_that_is_granted_again_while_its_withdrawal_is_under_way` | - |
| A decision is logged without the redo of its votes | `a_commit_needs_nobody_but_the_birth_group` | Durability, seed 0 |
| A host's vote stands although its later ballot has none | `late_work_voids_a_vote_and_a_late_joiner_votes_too` | Durability, seed 1 |
| The ballot that arrives last counts, though it was cast earlier | `and_an_earlier_one_that_comes_after_it_does_not` | Durability, seed 86 |
| A vote counts although there was no room for its redo | `redo_that_does_not_fit_the_decision_is_forced_by_its_own_host` | Durability, seed 83 |
| A host that starts fences nobody | `a_read_lock_that_came_by_a_second_path_needs_proof_too` | Durability, seed 0 |
| A birth host answers a fence, and still counts the votes behind it | `a_read_lock_that_came_by_a_second_path_needs_proof_too` | Serializability, seed 148 |
| Only votes with redo are fenced | `nothing_stale_commits_even_if_the_clocks_of_both_hosts_stood_still` | Serializability, seed 148 |
| The root of a reader does not confirm that it still leads | `a_reader_whose_root_was_deposed_unawares_does_not_commit` | - |
| A host releases its redo before its own ledger has it | `and_not_before` | Durability, seed 22 |
| A birth host never asks a quiet host whether it has logged its redo | `the_birth_host_drops_redo_once_its_own_host_has_logged_it` | Rest, seed 0 |
| A host agrees to forget outcomes before it has collected its redo | `nothing_is_forgotten_while_a_host_has_yet_to_collect_it` | - |
| Trust is withdrawn without logging the votes that stand | `after_a_withdrawal_a_successor_takes_the_write_locks_again` | Durability, seed 9 |
| A withdrawal does not name the servers that hold read locks | `and_keeps_a_server_closed_whose_locks_it_could_not` | Serializability, seed 1378 |
| A store opens before the fence is answered | `a_fence_waits_for_a_decision_that_holds_its_redo` | Durability, seed 22 |
| A restart aborts the records of an implicit vote | `a_vote_stands_although_its_server_has_come_back_as_a_plain_one` | Durability, seed 1 |
| A guardian answers a fence although the trusted term is still open | `a_reader_whose_root_was_deposed_unawares_does_not_commit` | Durability, seed 208 |
| A fence is answered while a decision with its redo is under way | `a_fence_waits_for_a_decision_that_holds_its_redo` | Durability, seed 112 |
| A restart collects only the first page of its redo | `much_redo_comes_back_in_pages` | Durability, seed 1065 |
| The answer to an earlier run's fence is taken for this one's | `the_answer_to_an_earlier_runs_fence_opens_nothing` | Durability, seed 144 |
| A store replays a collected commit before it knows the end of an earlier record | `a_server_never_finds_a_commit_above_a_record_whose_end_was_lost` | Durability, seed 1079 |
| Collected records are logged in the order of their ids, and not of their LSNs | `redo_that_was_never_forced_comes_back_in_the_order_of_its_locks` | Durability, seed 956 |
| A server that died with read locks starts again while its vote stands | `a_server_that_dies_with_read_locks_stays_closed_until_its_vote_is_spent` | Serializability, seed 1183 |
| A root dismisses hosts that have written | `a_deep_tree_commits_and_a_reader_hears_no_more` | Rest, seed 613 |
| A guardian passes on a question, but not the objection in it | `one_that_is_cut_off_from_the_root_alone_has_it_abort_through_its_guardians` | - |
| A host aborts alone although its implicit vote stands | `a_host_that_has_voted_never_aborts_alone` | Atomicity, seed 1 |
| After a late call, a chained transaction inherits a lock that is lost | `a_lock_that_is_lost_between_a_late_call_and_prepare_is_not_inherited` | - |
| A record that comes after the vote counts, though it is in no redo | `a_record_that_comes_after_the_vote_aborts` | - |

The simulator got these ingredients for them (`faults/ambush.rs`, `truth/cells.rs`):

- **SIGTERM**, and a host that is closed and then resumes. Trust was withdrawn only for idleness or silence before.
- **An ambush**: several faults in a row at a host whose votes stand, while its objections, its outcomes or its appends are lost.
- **A judge of locks.** Nobody may overwrite what a transaction has read before that asks to commit, if it then commits. Eras abort a reader that
  is shown anything that came of its lost lock, so the judge of serializability has little chance to see such a loss.
- **A judge of held redo.** At the end of a run no member of a living host's group holds any. Its first version also accused learners whose move had been abandoned,
  which hear no more and are dropped whole.
- **A decision without room, and the late answer to an earlier fence.** Each bug passed 2,000 seeds until the simulator aimed at it, and then fell within 150.

Six of the 30 still pass 2,000 seeds, and stories alone guard them. Two cannot show there: no simulated server writes after its offer, and no promise says
how soon an objection arrives. Trust that is granted again was caught once, by an earlier version of the ambush. The other three need three faults at exact steps; for
the reader's root we tried slow readers without a lock of their own, in vain. Four bugs had no story at first, and got one.

The 74 older bugs were planted again too, and two survived. The story of a guardian that holds a handover had gone with the witnesses, and is back without them.
A ward that writes on after a handover had only ever been caught by one lucky seed, and now has `no_record_follows_a_handover_in_its_epoch`.

## Restart points
| planted bug | scripted test | simulator |
| --- | --- | --- |
| A restart point is set without saving the ledgers | `a_seed_repeats_exactly` | Rest, seed 1 |
| A label names a restart point before the saved ledgers are durable | `four_replicas_survive_two_wiped_disks` | Panic, seed 18 |
| The cleaner plans a pass before the log has been read back | `a_seed_repeats_exactly` | Panic, seed 1 |
| Damage before the restart point stops the daemon, but the next start does not know of it | `nothing_forced_is_lost_and_every_group_recovers` | Rest, seed 35 |
| A replica counts as holding the records that it has not read back | `four_replicas_survive_two_wiped_disks` | Atomicity, seed 86 |
| The index that was read back replaces what has been logged since the start | `nothing_forced_is_lost_and_every_group_recovers` | Atomicity, seed 63 |
| The last resort gives up records that have not been read back | `the_last_resort_waits_for_the_readback_and_so_gives_up_no_record` | - |

## The commit with one force
Its 55 bugs were each switched on against the stories about commits, proofs, gaps and views. Those caught 46. The simulator was not tried.
No rule turned out to be needless. Each of the other nine got a story that fails with the bug, and passes without it.

| planted bug | story |
| --- | --- |
| `any-entry-is-proved` | `a_host_confirms_no_entry_that_its_log_lacks` |
| `witnesses-end-at-once` | `a_host_that_went_idle_unheard_by_its_guardians_fences_after_a_loss_of_power` |
| `witnesses-of-an-old-term` | `a_record_of_no_witnesses_closes_no_gap_when_it_is_proposed_again_in_a_later_term` |
| `late-call-unproved` | `a_late_call_leaves_only_once_it_is_proved` |
| `digest-without-content` | `two_histories_give_different_names_to_different_ballots_in_one_position` |
| `lost-entries-unheeded` | `a_witness_whose_entry_the_new_term_has_truncated_closes_no_gap` |
| `refusal-is-final` | `a_handler_is_stopped_in_time_when_its_caller_is_refused_without_a_proof` |
| `heir-rests-on-nothing` | `an_heirs_handler_is_stopped_in_time_when_the_host_of_an_inherited_lock_restarts` |
| `unissued-id-stays-undecided` | `a_vote_is_freed_although_its_birth_host_has_forgotten_giving_out_the_id` |

The first five check that the rule is followed, and do not play the whole race that needs it. The last four play the race.

## One test for each bug
With 231 bugs and a minute for each, the last check before 0.3.0 ran five. Now each entry names its part and one test, and the script runs only that test, without the bug and with it.

| how to name the test | |
| --- | --- |
| by binary and module | Goes stale whenever a file moves |
| **by its function** | `--check` finds it in the source, with no build |

To find the tests, a build noted which failpoints each of 1,214 tests reaches. Each bug then ran against those that reach it, the cheapest first. That gave 214 of them a scripted test.
The simulator's tests catch eight more. The other nine passed every quick test, and a few hundred seeds, although some had been caught in earlier releases. Later rules had come to back theirs up.

| planted bug | now |
| --- | --- |
| `any-secret`, `repeated-calls`, `half-a-branch`, `refusal-not-pledged`, `callers-unconfirmed`, `checkpoint-unlogged` | Each has a story in `second_guards.rs`. Those check that the rule is followed, and do not play a race that needs it |
| `yield-with-locks-held` | No test. No story even reaches the failpoint. One that killed the process while it was in doubt passed with the bug, since a branch forgets a server that has gone |
| `short-log-resumes` | No test. In each one that reaches it, the mark of the host's own replica shows the short log too |
| `commit-above-a-doubt` | No test. It needs a log of a format before 8 |

The first two of those three rules may be needless. Slow tests on real processes were not tried against them.
The script no longer tries the simulator on a bug that a story catches, so it says less about the judges. To see that, set `PLANTED_BUG` as the list's first lines show.
All 230 bugs that then had a test were caught, in 3 min 42 s after the build, on a busy machine. That took 22 core-minutes, most of them for the 2,000 seeds without a bug.
