# The tests that changed with the connectors' last fixes

Each was expected to fail, and is now a plain test. No passing test changed.

| test | change |
| --- | --- |
| `a_server_on_another_machine_is_verified_by_default` | The mode now depends on the address that is dialled, so it asks for the mode at each of five |
| `no_table_hides_one_that_is_only_in_its_readers_search_path` | None but the mark |
| `an_outside_row_that_comes_and_goes_within_one_statement_is_not_counted` | It wants a conflict, where any answer but 11 would do, and also tries a join. It no longer needs the statement to reach its pause, since that now fails first |
| `test_no_success_is_sent_before_the_commit_without_that_scope` | It wants 500, where any status but 200 would do |
| `test_no_write_outlives_the_abort_around_it` | It wants the refusal, and has three more cases. The case that still fails is now `test_no_write_of_a_bare_driver_outlives_the_block_around_it` |
| `test_a_task_answers_for_the_threads_that_have_made_its_calls` | It wants the veto, also with anyio's threads, and that an awaited task commits |

**Second reading.** An independent check compared each with its earlier form, and found no other test changed. None is weaker: each now wants one right outcome, where it only excluded the wrong one. The case by a bare driver that still fails has kept its check. No test covered the limit of 16 MiB on a held stream, and one now does.
