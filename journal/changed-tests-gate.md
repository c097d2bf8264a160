# Tests that changed when a replica of four began to hear all four

[The fix](bugs/cloned-machine-beside-a-bad-disk.md) forbids one opening: a replica of four that has rebooted or has a bad disk goes on after hearing only two others, which may have been rolled back.
Each test below demanded that opening, or used it to set up another story. No assertion, limit or seed of theirs was eased.

## The same story, on machines that show a VM generation
Each gained one line, `show_generations()`, in itself or in its helper. None of them rolls a running machine back. The files are in `crates/core/tests`.

| file | tests |
| --- | --- |
| `replicas/backfill.rs` | `a_guardian_that_lags_or_is_empty_helps_to_decide_before_it_has_any_record`, `a_record_that_was_never_committed_does_not_pass_for_the_one_that_took_its_name`, `a_record_that_was_never_committed_is_no_spare_for_the_one_that_took_its_name`, `an_empty_ward_helps_to_decide_at_once_but_opens_only_when_it_has_its_records` |
| `replicas/gate.rs` | `a_forgotten_acknowledgement_does_not_count_whether_it_came_early_or_comes_late`, `a_forgotten_vote_does_not_count`, `a_group_goes_on_with_one_replica_dead_and_another_just_restarted`, `a_replica_that_restarted_has_no_vote_until_the_next_term`, `an_answer_from_the_gate_is_void_once_another_replica_has_restarted`, `an_empty_disk_is_rebuilt_at_once_from_two_replicas_that_have_passed`, `an_old_copy_does_not_pass_the_gate_again_once_its_successor_has_led`, `an_old_disk_waits_for_the_one_replica_that_knows_better` |
| `replicas/markers.rs` | `and_if_they_are_longer_than_the_logs_that_were_rebuilt_since`, `one_machine_may_reboot_or_lose_its_log_meanwhile` |
| `replicas/restart.rs` | `what_a_guardian_reads_before_it_helps_to_decide_does_not_grow_with_its_log` |
| `replicas/waits.rs` | `a_guardian_outbids_a_dead_copy_without_its_own_group_on_the_operators_word`, `a_host_that_a_dead_copy_has_stopped_waits_for_its_dead_guardian_or_the_operator`, `a_replacement_goes_on_beside_a_dead_host_once_the_old_machine_is_said_to_be_off`, `an_old_machine_that_boots_again_must_be_heard_by_all_as_well` |
| `stories/backfill.rs` | `a_guardian_leaves_only_when_a_majority_has_every_record` |
| `stories/census.rs` | `any_machine_may_reboot_while_one_of_four_failure_domains_is_down` |
| `stories/comparison.rs` | `an_old_copy_that_was_comparing_its_log_stops_as_replaced_although_its_group_has_changed` |
| `stories/cut_links.rs` | `a_question_for_a_root_does_not_circle_between_hosts_that_are_each_others_superior` |
| `stories/decisions.rs` | `a_replica_that_has_lost_its_disk_since_it_spoke_makes_no_majority` |
| `stories/old_copies.rs` | `one_ignorant_guardian_is_not_enough_if_the_operator_let_the_successor_in`, `the_one_guardian_that_missed_the_successor_is_not_enough` |
| `stories/regroup.rs` | `an_added_host_that_is_set_back_to_its_first_disk_waits_for_no_dead_guardian`, `nor_does_a_group_that_has_lost_its_majority_in_the_middle_of_a_move` |
| `stories/reopening.rs` | `a_reopening_that_was_given_up_holds_nobody_at_the_gate_once_a_later_term_has_an_entry`, `nor_does_one_whose_fellow_newcomer_was_removed` |
| `stories/restarts.rs` | `without_an_answer_only_the_stores_stay_closed_and_the_host_says_why` |

On real processes, `a_guardian_with_much_to_copy_helps_to_decide_first`, `a_replica_that_votes_while_it_fetches_counts_against_the_last_resort` and `an_added_host_does_not_pass_for_empty_if_one_guardian_lags_and_another_has_lost_its_disk` got `showing_generations` in the same way.

Without generations, `a_start_beside_a_dead_host_says_why_it_waits_and_goes_on_with_the_operators_word` demands the wait and its end. `a_machine_may_reboot_while_one_of_four_hosts_is_down` keeps the old demand, as an expected failure.

## Others
| test | change | why |
| --- | --- | --- |
| `a_guardian_that_is_set_back_commits_no_entry_that_was_replaced_since` | The operator vouches while the story is set up | It rolls a machine back later, so it may show no generation |
| both tests of `replicas/scripted.rs` | The guardian hears three answers at its start, not two | They only need it past the gate |
| `a_machine_that_goes_back_with_its_marker_does_not_vouch_for_an_empty_disk` | It is no longer expected to fail | The bug is fixed |
| the audit's `a_machine_goes_back_beside_an_empty_disk` | It is no longer excused as a bound | The same |
| the model's `by_default_a_machine_that_is_cloned_or_set_back_is_not_safe_beside_a_bad_disk` | It now demands safety, and the loss without the new rule | It asserted the bug |
| the model's `by_default_every_rule_is_needed` and `by_default_it_is_safe_with_a_third_fault_or_an_election` | They run unchanged, under names that begin with `if_vouchers_are_trusted` | The new rule hides the want of some older ones, which fleets with the word still need |
| the model's `by_default_any_two_faults_are_safe_and_it_waits_only_where_it_must` | It runs with the new rule, and also as before | With it, a rebooted replica may wait for a dead one |
| the simulator's judges of progress, in `gates.rs` and `progress.rs` | A replica of four without proof of its disk need not pass until it hears all four, or while it is between two branches. That excuse ends once its host has the word on rollbacks | It is the new wait. The judges of safety are unchanged |

## The second reader's verdict
The listed changes are sound. With generations a test meets the earlier, laxer gate, so what it says of safety is as strict as before. The audit and the model now demand more.
The simulator's judges excuse only the new wait, and `awaits_rebuilding` does so for lost disks alone. But no simulated machine shows a generation, so only the stories and the real processes check that exception.

The list missed tests that still passed unchanged, because the new wait hid what they check. `dev/sim/planted.toml` gave most of them away.

| test or planted bug | what was restored |
| --- | --- |
| the tests of `no-reminder`, `survivor-forgets-the-reopening` and `ward-stays-on-a-lost-branch` | They show generations, and fail with their bugs again |
| the test of `witness-of-an-old-term` | The operator vouches for the guardian that restarts, with the same effect |
| `no-gate` and `gate-gives-up` | They switch off the new rule too, which had made them harmless |
| `a_machine_that_goes_back_with_its_marker_to_another_generation_vouches_for_no_empty_disk` | Both vouchers show a generation. With one, the empty disk waited whether or not the change was noticed |

The test of `pull-waits-for-room` also passes with its bug. Generations make no difference there, and the cause is not known.
