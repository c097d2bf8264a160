# Tests that changed with the fixes to joined calls and parallel work

| test | the change | why |
| --- | --- | --- |
| Four in `test_blocks.py`, and `an_http_service_without_the_middleware_is_sent_no_work` | They expect the handshake at the reserved path. The Rust test's request has a query | They asserted the URL that made [a callee work for the handshake](bugs/callee-works-for-the-handshake.md) |
| `one_flow_that_calls_in_turn_has_no_labels_and_may_do_anything_at_any_depth`, `the_handlers_of_one_batch_are_flows_but_those_before_and_after_it_are_not`, `test_a_single_flow_that_calls_in_turn_sends_no_labels` | They expect a label on each call but the first. Their verdicts are the same. Two are renamed | The lack of that label was [the bug](bugs/late-joining-call-clashes-with-an-earlier-one.md) |
| `a_call_that_joins_another_follows_one_that_had_returned_before_both`, `test_calls_in_turn_commit_beside_a_slow_one` | No longer expected to fail | Fixed |
| The audit's `no_false_alarm`, and its test of the late call | That veto is now always a new finding | Stricter |
| `test_an_owner_beside_its_child_has_a_label_as_a_store_of_0_3_0_needs`, `test_a_job_is_awaited_although_an_owner_has_begun_after_the_server` | Deleted with the code that they tested | It traced tasks and pools only for stores of 0.3.0. A handler's job is still awaited, in the case `pool veto` |
| `test_an_abort_leaves_endless_helpers_and_child_processes_alone`, `test_an_abort_cancels_a_handlers_timers_unless_they_repeat` | Only marked helpers and timers are spared. Renamed | They asserted the guess that let [a helper write after an abort](bugs/shared-helper-writes-after-an-abort.md) |
| `test_an_abort_waits_for_a_timer_that_is_nearly_due` | Deleted. `test_an_abort_does_not_wait_for_a_timer_that_is_seconds_away` now passes | It asserted [the wait that was the bug](bugs/near-timer-keeps-an-aborts-locks.md) |
| `test_a_slow_daemon_thread_changes_nothing_after_its_abort`, `test_a_recoverable_server_starts_over_if_a_thread_outlives_an_abort`, `test_a_thread_that_loops_is_outside_its_transaction` | Replaced by `test_a_handler_cannot_start_a_daemon_thread` | Such a thread no longer starts. The last asserted a write after an abort |
| The case `thread veto` in `test_offspring.py` | Its thread is no daemon | The same |
| The guide's `Meter`, in `meter.rs` | It declares `KEEPS_FLOWS_APART`, as the guide now does | Its calls commute |
| `recalled_token_vetoes_a_success_for_a_rejected_call` | It has a third case, without a status | Stricter |
| `test_no_success_is_sent_before_the_commit` | Its application has moved into a function | An expected failure shares it |

## A second reading
An independent reader compared the table, but for its last two rows, with the changes to the tests. Each test is as strict as before, or asserted a bug, or went with its code.
- The table lacks two harmless changes. The login of `web_blocks.py` also takes its secret from the query, and the helpers of `flows/tests.rs` follow the new `Sender`.
- The expected failure for a near timer was replaced, not just unmarked. Its timer is now 600 s away, not 4 s, and the test also asserts that it is cancelled. No wait for timers is left in the code.
- In `test_blocks.py`, one client still asks at the request's own URL. That asserts [an open bug](bugs/catch-all-handler-works-for-the-handshake.md).
