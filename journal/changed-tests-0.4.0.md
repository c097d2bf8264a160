# The tests that changed for 0.4.0

Each author listed the tests and judges that they changed or removed. Somebody who wrote none of that part then compared the list with the diff, and their verdict follows it. [Earlier changes](changed-tests.md) have a page of their own.

## The fleet
Expected failures that became tests of a bound. Each keeps its history, and now asserts the loss directly, where it matched a panic's text:
| was | is | and |
| --- | --- | --- |
| `a_group_does_not_open_on_three_old_disks_whose_machines_have_rebooted` | `three_old_disks_whose_machines_have_rebooted_pass_for_a_power_loss` | also shows that two lose nothing |
| `a_machine_that_goes_back_with_its_marker_does_not_vouch_for_an_empty_disk` | `a_machine_that_goes_back_with_its_marker_counts_as_two_bad_disks_of_four` | also shows that a plain old disk does not |
| `a_restored_group_notices_the_loss_of_a_commit_that_no_other_host_has_seen` | `a_whole_group_that_is_restored_serves_its_copies_if_no_other_host_has_seen_more` | |
| `two_old_disks_in_each_group_lose_nothing_while_some_hosts_have_missed_a_move` | `three_old_disks_among_past_and_present_members_undo_a_move_that_nobody_in_reach_knows` | |
| `backups_from_before_the_fleet_grew_revive_nothing` | `three_backups_from_before_the_fleet_grew_pass_for_the_whole_fleet` | |
| `a_survivor_that_is_cut_off_with_the_operator_refuses_the_last_resort` | `a_survivor_that_is_cut_off_with_the_operator_cannot_tell_that_its_log_still_works` | |
| `a_ward_that_is_set_back_to_before_a_reopening_commits_nothing_with_those_left_out` | `a_false_word_that_members_are_off_lets_a_ward_that_is_set_back_commit_with_them` | |
| `a_ward_of_three_replicas_that_is_set_back_forces_nothing_with_a_laggard` | `a_ward_of_three_replicas_that_is_set_back_against_the_word_forces_with_a_laggard` | |
| `also_if_the_entry_that_marks_its_return_never_reaches_it` | `a_rollback_against_the_word_goes_unreported_if_a_guardian_of_three_had_only_just_returned` | |
| `a_host_that_reaches_only_removed_keys_does_not_act_on_their_word` | `a_stale_host_believes_the_removed_keys_of_a_majority_of_its_group` | also shows that another host's data stays |

Others:
- `a_rotation_ends_the_old_key_whatever_it_knows_of_a_silent_host` (expected failure) is replaced by `finalizing_an_upgrade_ends_the_key_that_an_earlier_release_has_left_good`. It begins with the same unfinished rotation, adds the upgrade's last step, and also tries a forged certificate.
- `the_old_key_makes_no_good_certificate_before_an_upgrade_is_finalized` no longer checks that 0.2.0 could read the decree. No such daemon links. The rest is unchanged.
- `a_superseded_copy_stays_closed_after_the_last_resort` is a plain test, and also opens the service on consent.
- `a_former_standby_that_is_silent_after_the_last_resort_takes_no_later_commit_back` gives the consent that is now needed. Its faults and checks are unchanged.
- `init_makes_fewer_than_four_replicas_only_when_it_is_asked_to` also demands the word, and two hosts are offered one replica. Tests that `init` one or three replicas pass the word. Two tests with two replicas, and the audit's scenarios with other sizes than four and six, make the same clusters with `init-old-size`. The test of `scripts/series` uses three replicas for two.
- `an_unknown_format_is_refused` uses label 13, since this release reads up to 12. Messages name format 11, and lines of `cluster.toml` are one later in a small cluster.
- `scripts/test-upgrades` takes 0.3.0 as the previous release, since 0.2.0 no longer rolls. Stopped data of protocol 10 is in `old_logs/format-10`.
- The audit's three scenarios beyond a bound moved from `KNOWN_ISSUES` to `BOUNDS`, and are judged as before.

New checks of P100: `six_replicas_keep_every_commit_beside_any_reverted_machine_and_any_bad_disk`, and the audit's `a_machine_of_six_goes_back_beside_an_empty_disk`. `gone_back.goes_back` now lets as many hosts miss the commit as can, which is still one for three and four replicas.

### The second reader
- Read the diffs of the tests of the bounds, of the word on rollbacks and of 0.4.0. I found no change of the author's that the list lacks. Each of the ten bounds plays the same faults as its expected failure did, and nothing had to be restored.
  The replaced rotation test no longer has a host that stays dead, but finalizing needs every host, so that is inherent.
- The checker's change on cut links is only stricter: whoever had a majority under the old rule has one under the new. The audit's 33 tests of its rules pass.

## Java and the relay
| test | change | why it is as strict |
| --- | --- | --- |
| `EnlistedTest` (25) | removed, but for the three below | They tested guards for a database's enlisted connection, and 6 were expected failures. `DriverTest` demands that such a connection is refused, bare and wrapped. The pool's own tests cover the same losses, cycles and restores |
| its `serverThatLogsStatementsTakesReceipts` | moved to `DriverTest`, for the pool alone | The pool now must also take its step there |
| its `expectedToFailCycleThroughConnectionsOfTwoResourcesIsBroken` and `expectedToFailTableMayBeMadeAnewOnTheConnectionThatWasEnlisted` | now `DriverTest.expectedToFailCycleThroughUncheckedResourcesIsBroken` and `TableTest.expectedToFailMigrationBesideThePoolMayMakeTableAnew` | The same open bugs and assertions, by the ways that remain |
| `ResourceTest.recoverySendsMariaDbNoCommitWhileTheBranchHasItsSession` | now `DriverTest.poolCommitsWhatItsNameHadLeftPreparedInMariaDbOnceItsSessionIsGone` | The same assertions, over 50 listings in place of 10, for the pool that takes the name over |
| `ResourceTest.ownConnection..`, `ReadTest.readerWaitsForBranchThatWasPreparedWithoutTurn`, `ReceiptTest.copyInRestoreDrill..` and `logWithoutCounter..` | enlist through `Rig.disguised`, a wrapper that hides the driver | No assertion changed. In the drill, the enlisted branch has no receipt any more |
| `expectedToFailBranchThatVanishesBeforeItsCommitIsReported`, `expectedToFailTableThatHasLostItsCommitIsRefused` | renamed as tests of their bounds | The same histories and outcomes |
| `databaseIsRefusedWhileItsDumpIsLoaded` (twice), `databaseIsRefusedWhileAnotherRoleLoadsItsRows`, `wholeDumpIsAcceptedAndItsTablesAreWatched` | run the operator's statement after the load | They now also demand a refusal until then |
| `SwitchoverTest.switchOver`, `MoveTest`'s real replica | the operator names the replica in advance | No assertion changed. `copyThatNobodyHasNamedCountsAsLoad` demands a refusal without that |
| `ReceiptTest.databaseThatIsRestoredInPlace..`, `MoveTest.changeOfTheFilesModes..` | demand a refusal after the rename or `chmod`, and run its statement | The same histories and ends. To pass unattended took a guess that let loads pass |
| `SearchTest` | its two pools name `hidden.*` and `test.*` as unchecked | No assertion changed. Its user reaches root's views and routines, which is now refused otherwise. The names do not affect locks |
| `TableTest`'s two waits for two rows of `amalgam_branches` | leave out the row `loaded` | The same two rows are awaited |
| `MoveTest`'s two and `EngineTest`'s two expected failures | plain tests. That of DDL during a branch is a test of its bound | The same histories. They demand a refusal, or for the bound an error that names the table |
| `scripts/test-java` | each class has its own JVM (with the quick compiler only), cluster and databases | Every class still runs. Crash, Outcome and Switchover also run with six replicas |

### The second reader
The list is whole, but for the tests' move to a loopback address of their own. No fault that the product still admits is played less strictly:
`EnlistedTest`'s cases need a database's enlisted connection, which is refused, and the two tests of bounds keep their histories. `SwitchoverTest` only imitates a replica, so `MoveTest` now has a real one. The second reader changed no existing test.

The last five rows about `MoveTest`, `ReceiptTest`, `SearchTest`, `TableTest` and `EngineTest` came after this second reading, and **have had no second reader**.

## PostgreSQL
- `Proxy::connect` and `log_in` log in with `allowed`, so that the tests of other things may both join and work alone. The fixture declares the settings that the tests use.
- Removed from proxy/joins.rs with the guessing that they tested. In proxy/unjoined.rs a joining connection is refused reads as well as writes, on the old connection and a new one, with no clock:
  - `a_requests_second_commit_does_not_commit_by_itself`, `a_requests_write_on_a_new_connection_does_not_commit_by_itself`, `a_request_that_outlasts_its_abort_commits_nothing_by_itself`, `a_handlers_write_after_its_carry_does_not_commit_by_itself` (who issued the token no longer matters) and the expected failure `a_request_that_outlasts_its_rollback_and_abort_commits_nothing_by_itself` -> `the_rest_of_a_request_neither_reads_nor_writes`.
  - `a_request_that_goes_on_after_an_error_commits_nothing_on_any_connection_of_its_pool` and the expected failure `a_request_that_ignores_its_failure_commits_nothing_by_itself` -> `a_request_that_ignores_its_failure_commits_nothing_even_after_a_restart_of_the_proxy`.
  - `an_aborted_request_stops_no_job_of_its_program` and the expected failure `a_request_whose_response_is_lost_stops_no_job_of_its_program` -> `no_request_stops_a_job_of_its_program`, which allows no refusal at all.
  - `a_read_after_the_commit_does_not_wait_for_its_own_request` -> `a_statement_after_the_commit_does_not_wait_for_its_own_request`, with three more kinds of lock.
  - `a_connection_whose_request_was_answered_may_write_by_itself` is no longer true, by design -> `a_mark_lets_one_transaction_work_by_itself`.
- The drivers' programs join with `refused`, must be refused a table outside a join, and do their other work on a second pool (JDBC: marked). The 11 s sleep for the old guess is gone.
- proxy/compared.rs: `act` names its three settings as constants, since a computed name is now refused (`a_setting_whose_name_is_computed_is_refused`).
  - `a_setting_that_only_another_client_has_made_is_null` and its expected failure -> `a_declared_setting_is_empty_whatever_other_clients_have_done`: the same scripts, and `''` by design.
  - The expected failure `a_setting_lasts_although_nothing_spells_its_name` -> `a_declared_setting_lasts_although_nothing_spells_its_name`, and the bound's test.
  - `a_script_that_does_not_run_or_is_local_keeps_no_joined_client_from_committing` -> `a_script_that_does_not_run_keeps_..`. **Weaker in one way:** tables are no longer searched, so a `SET LOCAL` from a table now refuses a joined `COMMIT` until the client sets or resets it (`a_joined_commit_is_refused_if_hidden_sql_may_have_made_a_setting_last`).
  - `clients_that_make_a_setting_in_every_transaction_keep_their_backends` lost its part about 40 different names, which tested the pool's deleted matching.
  - `a_deferred_trigger_runs_under_the_settings_of_its_own_commit` asserts `''` for an unset setting, in place of null.
- dumps.rs, failover.rs (`an_heir_needs_no_second_word_for_a_database_that_was_loaded_from_a_dump` -> `an_heir_need_not_take_over_again_..`) and roles.rs run the operator's statement after replacing `amalgam_commits`. Every refusal is still asserted, and the older dump is refused even after the statement. Two tests lost the restart that primed the deleted guesses.
- failover.rs, promotions.rs, restored_log.rs and roles.rs leave the new row out when they list `amalgam_commits`.
- Two expected failures of known_issues.rs are tests of bounds in bounds.rs, with exact values.

### The second reader
The list of changed tests is whole for this part; the other changes in that folder are the flows' and the ids'. Each fault is still played. The removed tests of guessing map to unjoined.rs, which refuses reads too. Every refusal in dumps.rs is still asserted. Nothing needed restoring. The one weakening (a hidden `SET LOCAL` from a table now refuses a joined `COMMIT`) is listed, and fails closed.
New for the changelog: the two last sentences of the upgrade step for dumps, above. One more fix: a `SET` through the proxy that meets a crash of PostgreSQL aborts as `failure`, so `transact` tries again.

## Flows
Everywhere in Rust: `mut`, or `.shared()` on a borrowed handle. Nothing they assert changed.

| test | change | why it is as strict |
| --- | --- | --- |
| Python `test_parallel_calls.py`: the `..._lose(s)_no_update...` tests of tasks, threads and jobs | moved to `test_flows.py` | They still demand a veto, now with flows, key and way out. The expected failure for jobs is a plain test |
| ...`test_transact_runs_{tasks,threads,greenlets,an_owner_and_its_child}...one_by_one`, `test_a_handlers_tasks_that_have_raced...`, `test_a_blocking_owner_loses_no_update_of_a_job...`, both `test_the_retry_...` | removed | They held that racing tasks commit at a retry. By the rule those are vetoed: `test_an_owners_parallel_tasks...`, `test_greenlets_are_flows`, `test_two_tasks_of_one_handler...`, `test_jobs_that_share_one_thread...`, `test_a_blocking_owner_loses_no_update_of_a_thread_beside_it`. The retry of handlers: `test_transact_makes_calls_whose_handlers_share_a_key_one_by_one` |
| ...`test_steps_that_follow_each_other_may_run_in_any_task_or_thread`, `test_a_blocking_owner_may_hand_steps...` | now `test_the_users_of_a_shared_handle_may_be_any_tasks_or_threads` | The same steps, after the upgrade step |
| ...`test_transact_commits_tasks_that_take_over_a_second...` (expected failure) | removed | Such tasks are vetoed by the rule. A slow handler is in the retry test above |
| Python `test_a_request_for_a_lock_that_outlives_its_call_makes_no_victim`; Rust `a_write_that_a_commit_shows_survives_a_restart`; `a_streamed_request_is_complete_before_it_gets_its_token`, `a_visit_is_one_call...`; `ask` in `deadlock/yard.rs`; the audit's `Steps` | use `shared()` | The upgrade step only |
| conformance `driver.py`; the audit's player; Python `test_a_store_makes_replies_no_faster...`, `test_a_store_that_is_far_behind...`, `test_an_abort_is_forced_first...` | they abort their block by a `BaseException` | A block now confirms an `Exception` first, which they have made impossible on purpose. This aborts at once, as before |
| `one_server_is_reached_by_three_paths_at_once` | the three paths commit at once on keys of their own, and under `transact` with their common key | The rule vetoes the common key at a first try. The same values are demanded |
| Rust `futures_whose_reads_overlap_lose_no_update`, and `..._in_the_retry_of_transact` | merged; each future has a clone | The old form no longer compiles. It demands the veto under `transact`, and no change |
| `futures_whose_calls_do_not_overlap...`, `futures_whose_reads_of_a_row_overlap...` | plain tests, with clones | Were expected failures |
| PostgreSQL `parallel_handlers_that_overwrite...`, now `..._that_change_what_the_other_has_used_are_vetoed` | six cases that passed are vetoed; the one with `at = now()` is gone; three new ones pass; it takes in `..._of_a_row_that_no_key_names` | Every case that was vetoed still is. The others change a row that the other handler has used |
| PostgreSQL `only_a_value_that_ignores_the_old_one_overwrites_it` | replaced by `only_an_update_that_learns_nothing...` | Its function is deleted |
| store `overlaps.rs`, five tests of handlers and tasks without labels | nine sequences that passed are vetoed | Every vetoed one still is. Those nine interleave on a key that one changes |
| store `a_call_that_may_be_nested_is_not_taken_for_a_parallel_one`, `parallel_calls_that_have_passed_an_old_daemon...`; story `a_call_has_its_lineage_before_an_upgrade...` | removed | They were about daemons of 0.2.0. `calls_that_fit_no_serial_order_are_vetoed` now runs without `has_lineage` |
| `an_owner_that_has_lost_a_lock_sees_commits...`, `test_a_thread_that_loops_changes_no...` | renamed, and assert their bound | Were expected failures. The first also demands that `confirm` fails |

### The second reader
The list matches the diff, and nothing got weaker: each race that was vetoed still is, and the removed tests held a retry that the rule ends or were about daemons of 0.2.0.

One more test changed, by the second reader, and nobody has read that:

| test | change | why it is as strict |
| --- | --- | --- |
| Python `test_an_endpoints_thread_does_not_outlive_its_abort` | aborts by `Interrupted`, not `KeyError` | The block's new confirmation raced with the loss of the cancelled request, so it failed by chance. It aborts at once as in 0.3.0, and asserts the same events |

## HTTP
| test | change | why it is as strict |
| --- | --- | --- |
| Python's `web*.py`, `test_runtimes.py`, `test_offspring.py`; Rust's `transports/{web,grpc}.rs`, `sdk/limits.rs`, `postgres/http.rs`, `hop.rs`; the audit's two HTTP services | handlers work inside `joined` | the upgrade step. No assertion changed |
| `web_streams.py`, `transports/streams.rs` (`transfer`) | the debit moved from the endpoint into the body's block, ahead of its first piece | a request has one block. The same faults still come between debit and credit. The old split is now vetoed (`ends-early`, `goes-on`) |
| `test_an_application_with_middleware_inside_join_does_not_start` | removed | its two applications now start, and are two more cases of `test_a_streamed_response_commits_all_of_its_work_or_none` |
| `test_a_mounted_applications_middleware_cannot_hide_a_broken_body`, `test_middleware_of_any_framework_cannot_commit_half_an_endpoint` | the veto's text is now the block's exception | same veto and same books. The second gained the case `/answers` |
| the expected failures `test_middleware_that_answers_for_a_failed_endpoint_..` and `test_a_service_without_the_middleware_keeps_nothing_..` | moved | they are `/answers` above, and the tests of `test_blocks.py` with a real outsider. The second counted any request as an order; the new ones demand exactly one `OPTIONS` without a body |
| Python tests whose `send` is a fake (`test_http`, `test_responses`, `test_streams`, `test_clients`, one in `test_offspring`); Rust's `through`, `deposit` and the cache in `responses.rs` | `unchecked` | their faults must hit the request and not the handshake. Assertions, and the storm's seed and dice, are unchanged. The storm's other two hops do shake hands |
| `test_a_followed_redirect_is_vetoed_by_name_and_not_tried_again` | sends by a function of its own | a known client no longer follows at all (`test_no_client_follows_a_redirect_with_the_work`), so this keeps the check of `history` tested |
| `a_streamed_request_is_complete_before_it_gets_its_token` (Rust) | asserts at the handshake | that is earlier than before, and after the token's issue |
| the audit's networks (`steps.py`, `tower_cells/steps.rs`) | mishaps spare the handshake | each mishap still hits the request that it hit before |

### The second reader
No assertion got weaker, and the list above is whole. I read the diffs of Python's changed tests and of the audit's two networks, and the removed assertions of Rust's tests.
- One more change: `test_middleware_of_any_framework_cannot_commit_half_an_endpoint` now matches one text for `/hides` and its other cases. It still demands the veto and empty books.
- The audit's mishaps spare the handshake, so only its kills hit one.
- I changed no test. New: three in `test_django.py` and `test_handshake_samples.py`, which needs `go` and `node` as the conformance tests do.

## Vetoes, outcomes and ids
- Four expected failures became plain tests. The two about vetoes are unchanged.
- `a_machine_that_is_rolled_back_gives_out_no_id_again` moved to stories/identity.rs. It asserted that the second id is not called committed; it now asserts that no `Begun` comes. Its sibling covers SDKs that hide ids, for each kind of answer.
- `a_reader_is_still_called_committed_after_a_power_loss_at_once` became `no_loss_of_power_changes_what_is_said_of_a_reader`: one exact answer, before and after the loss.
- `a_transaction_that_changed_nothing_is_still_called_committed_...` and `a_reader_that_is_rolled_back_never_hears_that_it_aborted_...` (renamed), and `no_command_calls_a_reader_aborted_that_was_told_committed`: the same faults, with the new exact answer.
- `a_handler_is_stopped_in_time_when_its_caller_is_rolled_back` (expected failure) became a test of the bound: the same story, in which `confirm` fails and the owner is shown nothing.
- Raw clients in stories, the simulator, the fuzzers and `Probe` say `hides_ids`, so they begin as before.
- The simulator has two new judges: no two definite answers differ, and no two owners come to know one id.
- The audit: the excuse for repeated ids is deleted, and its two tests became `test_no_revert_excuses_a_repeated_id`. The player asks about the id that the SDK shows at the end (a stand-in if no proof came), and names cycles by the daemon's. Its Rust owner waits for `proved_id`.
- Tests and conformance drivers that compare the old words, or read a Rust owner's id before a call, use the new words and `proved_id`.
- Two stories (reopening.rs, set_back.rs) asked about `sequence + 1` as an id that was never issued. That is now a receipt, so they ask about `+ 100`.
- sdk/costs.rs: a reader logs one record fewer.
- gateway `a_reader_that_has_committed_is_not_called_aborted_by_the_next_gateway`: the repeated commit must now say exactly `unchanged`, and the outcome `no_effect`.
- The simulator's askers also ask about ids that no owner could have known. If such a number is a receipt in the other history, `Committed` is no longer taken for that transaction's fate. If either owner knew the id, it still is.

### The second reader
- The list is whole, and the changed stories play the same faults with an exact answer. The audit only lost an excuse.
- `is_only_a_receipt` came after a failing seed. It is sound: it applies only inside a fork, to a number that no owner of either history was shown as an id.
- `Aborted` from an asker still reaches `judge_denial`, and the two new judges only add demands.
- Changed by the second reader, and checked by nobody else: the audit's `no_false_alarm` now accepts a veto that names a key at which parallel steps of the plan truly meet through a handler. That is the new rule of flows. A unit test shows that four near misses are still reported.
- No changelog line: `early-id-fails-beside-a-large-call` was in no release.

## The simulator and the replicas
**Judges of the simulator: the three on the list are stricter than at `d0674b66`. Two other changes followed failing seeds.**
- **Looser, after seed 2199953320873:** `Rest` now also allows twice the true size of the ledgers' lists of commits, on every disk. The judge was wrong: it allows three times what is live, and left these out (5.4 kB measured, against an excess of 4.1 kB). See `judge-left-out-the-outcomes`.
- **Workload, after seed 37384325414410:** the simulated operator no longer removes the host that runs the roaming store when the list has dropped it. The real `fleet remove` moves the service first.
- `has_fenced_in_vain`: censored appends excuse a closed store only while the birth host is left without a majority. A censored fence counts only if it was that host's own. Before, one dropped append to one guardian, or anybody's fence, was enough.
- `Rest` under a quota: **only partly restored.** With the bound of `f5844a5e`, fresh seed 2199953270966 failed. The log holds its reserve as spare files after a shortage, and giving those up could leave it full for ever, so the fix is a log of a fixed size. The allowance of `d0674b66` is therefore back, but now covers only spare files beyond the usual four (the lesser of the two amounts). The strict demand is the expected failure `a_log_that_has_met_its_quota_keeps_no_more_at_rest…`, of the open `idle-log-keeps-the-spares-of-a-shortage`. Seed 2077 is pinned now. Its twin then failed without a quota, and the system was fixed (`released-files-go-one-at-a-time`).
- A new list of standbys excuses no failure by itself. It only makes a claim or a vacancy excusable, as before.

**Eased checks that could not be made to pass**
| check | what it is now |
| --- | --- |
| The two limits after a power loss (500 and 1,000 ms) | Back, as expected failures of the open `power-loss-waits-a-second-for-a-dead-host`. The tests with 1,350 and 1,850 ms still must pass. The former limits contradict `three_old_disks_lose_no_commit_although_its_fourth_copy_is_a_second_late`, so they can hold only on an operator's word. Of the two stories with `restore_without`, only the one about time has a strict twin |
| A slow server holds owners back | The former load and limit (under 40 of 100) are back as `a_server_with_a_long_queue_holds_back_its_own_callers`, an expected failure of the open `slow-server-gets-a-long-queue`. It counts calls that reach the server and not begins, so that it does not contradict the passing test of bystanders |
| The reader's extra record | It is gone. The counts in sdk/costs.rs are those of `f5844a5e` again |
| The one-phase server's force | **Not restored.** The old count demands the wrong answer of `one-phase-server-hears-aborted-for-a-commit`: without a force, a power loss of the birth group erases an outcome that a living server elsewhere must hear. The count is still exact |

**Changed tests**
| test | change, and why it is as strict |
| --- | --- |
| `a_host_whose_answers_queue_behind_its_other_messages_is_overloaded` | **Reversed,** and renamed `…is_said_to_have_failed`. The caller sees exactly what it sees in `a_host_that_hears_nothing_and_sends_much…`, which demands `failure`. Same faults, and an exact reason |
| `a_host_whose_answers_queue_for_seconds_is_not_said_to_have_failed` (expected failure) | Now a test of the bound: exactly `failure`, the store hears the abort, and the next transaction commits |
| `a_host_whose_group_has_rebooted_waits_two_seconds_for_a_silent_host…` | **After a failure:** host 9 is down too. With only host 8 down, its guardians now answer for it, which is the fix. The limits are the same |
| `a_forgotten_acknowledgement_does_not_count…` | **After a failure:** two more cuts (2 to 1, 2 to 3). Without them a detour truly brings the entry to a third disk. With the planted bug `old-acks-count` it still fails (run) |
| `a_ward_that_hears_its_guardians_but_reaches_only_one_is_deposed_all_the_same`, `a_birth_host_that_can_poll_a_majority_but_not_force_makes_way` | Only renamed, since nobody is deposed now |
| `a_server_that_writes_faster_than_the_disks_holds_up_no_decision` (expected failure) | Moved from the replicas' tests to `stories/bulk.rs`. It wrote straight to the log, below the rule. Now a server sends the same 5,000 records of a tenth of a segment to disks of 20 ms, and the commit must end in 0.5 s, not 5 |
| The two expected failures that pinned a seed | Stories now: `a_store_opens_soon_although_its_birth_host_has_no_link_to_a_third`, `calls_wait_for_a_store_that_undoes…`. Their seeds, and those of the other five causes, joined `ONCE_FAILED` |
| `so_do_six_hosts_with_guardians_on_4000_packets_a_second` (expected failure) | **It began to pass** by a shift, while the regression stands. Renamed `six_hosts_with_guardians_recover_from…`, and it plays seeds 1 to 8 in place of 1. As a demand that is stricter; as a witness, any one seed satisfies it |
| `the_default_settings_break_no_promise_in_two_thousand_seeds` | Split. `further_rollbacks_break_no_promise…` plays those of its seeds that differ from the first test's (the rest were exact repeats), and so no longer repeats that test's check of rare paths. `the_default_settings_break_no_promise_with_six_replicas` plays 500 seeds with `Config::new`, which a unit test pins |

### The second reader
- `has_fenced_in_vain` and the list of standbys: stricter than at `d0674b66`, as said.
- `Rest`, spare files: no looser than at `d0674b66`, and the strict demand is an expected failure.
- `Rest`, outcomes: **looser than at `d0674b66`, on every disk.** Accepted, since those lists must be kept and the allowance is their measured size. But nothing in this judge now bounds their growth, and today's receipts add a bit to them for each call. Nobody has tried that seed without receipts.
- The simulated operator: accepted. `services_of` in crates/fleet does make `remove` wait while the host is a service's home.
- The two stories that got more faults after a failure keep their limits, and the added faults only close the new way around. The reversed test and the test of the bound assert exact reasons.
- The split of the 2,000 seeds drops only exact repeats, and the second check of rare paths.
- **Found:** a candidate that kept its term blocked every takeover if it went deaf (`deaf-candidate-holds-up-a-takeover`). No seed or story had shown it. The 2 s are back, and double at each lapse. The changelog's line about votes that take seconds stays true.

## The suite
| test | change | as strict? |
| --- | --- | --- |
| handlers: `a_handlers_confirmation_fails_on_a_host_that_is_set_back`, `only_one_run_of_a_handler_can_confirm`; views: `a_reader_that_is_set_back_is_not_shown_a_second_run…` | Demand `Failure`, not "no success" | Stricter |
| views: `a_reader_that_is_set_back_with_its_host_is_not_shown…` | Demands no answer, and that its daemon has stopped as overruled | Stricter |
| daemon `a_repeated_add_waits_for_a_guardian_that_misses_an_answer` | Demands the waiting message for that guardian, and that `add` has not ended | Stricter |
| stopping: `a_guardian_waits_only_a_second…` | Also at least 1,000 ms | Stricter |
| daemon `of_two_copies_of_a_host_one_stays_down` | The copy listens on a random loopback address, not on a released port | The same |
| sdk `coordinator_log::*`, stories `failover::*` | Take the group's size from the fixture | With four they strike the same hosts |
| PostgreSQL fixture | Under scripts/test copies one of four templates; each server of a test still has its own system identifier. Names four replicas, which its 4 or 5 hosts had by default | The same |
| Python's suite | Three workers. No 900 s limit on the whole; each test keeps its 120 s | The same tests |
| Light modules in .config/nextest.toml | One core, not two. No limit changed | The same |
| `pip` in tests | Installs from wheels fetched beforehand | The same commands |
| scripts/plant-bugs | Runs one named test for each bug, not every scripted test and the simulator. Three bugs are marked `uncaught`, and do not fail it | Weaker as evidence about the simulator's judges; the three would have failed the old script |
| scripts/test with arguments | Leaves out Python, Java, doctests and the audit's rules | Without arguments nothing is left out |
| proofs: `a_return_that_no_guardian_holds_is_never_shown` | Cuts off as many guardians as the group has | With four, the same hosts |

### The second reader
Read only the exclusions from the six-replica jobs. Ran all 47 excluded stories with six: 46 fail. In the twenty or so that I read, the cause is the story's numbering: hosts 0 and 4 share a group of six, or two cut-off guardians leave a majority.
Eight whose failures looked like faults were retold for groups of six, and all pass: commits after any of 32 sets of power losses and after a total one, redo in pages, a voter that never aborts alone, a successor that stays closed, nothing forgotten before it is collected, no id given out twice, and no stale commit. These copies were not kept.
The four excluded real tests were read, not run. Each kills or counts the hosts of a group of four.
`answers::no_loss_of_power_changes_what_is_said_of_a_reader` passes with six, so it need not be excluded, though it then strikes only four of six hosts.

## Changes that had no second reader
| test | change |
| --- | --- |
| `a_request_waits_for_crowded_tries_but_not_for_sleepers` | It ends both crowded tries before it expects room, since [each now takes four places](bugs/hot-keys-jam-after-a-pause.md) |
| `made_up_answers_to_fences_restore_records` | It failed by a shift. The fuzzer's forged parts now carry redo, so 12 seeds of 32 reach a restore, where 8 of 48 did. Its seeds and its assertion are the same |
| `call_aborts_if_its_handler_vanishes_or_nobody_takes_it` | Each call asserts its reason as it ends. At `5b4740f5` it failed in 4 of 35 runs on a starved machine, since no call reached the gateway. That was not traced, and 90 later runs passed |
| The tests of the dead group and of the slow shutdown | They were expected failures, and now assert the wait, as bounds |
| The audit's `no_false_alarm` | It accepts a veto at a key where the plan's parallel handlers truly meet |
| Java's tests of loads and hidden tables, as last changed | They are listed above |
