# Tests that changed with the fixes to rollbacks, and with the new list of open bugs

An independent check made this list from the commits, and gave the verdicts.

| commit | test | change | verdict |
| --- | --- | --- | --- |
| `a98626e9` | two seeds of `open_seeds.rs` | no longer expected to fail | Stricter. Each cause also has a story |
| `5dbe9585` | `a_reader_that_is_rolled_back_never_hears_that_it_aborted_after_its_commit` | back, and asks for the receipt, not the id | As strict as the first form: it also commits in the second history. On real processes that were set back, the reader heard `committed` twice |
| `5dbe9585` | the tests of receipts in Rust and Python | share a helper | The same steps and assertions |
| `5dbe9585` | `a_guardian_that_restarts_while_another_catches_up_costs_no_term` | the slow disk took two steps in place of one | A change of timing that made it easier. It now plays both, and passes |
| `a2f7930a` | Java's `savedReceiptNamesNoCommitOfOtherCalls` | uses the test's own cell | The same assertions |
| `a2f7930a` | `a_fleet_comes_to_rest_after_many_moves_of_a_service` | no longer expected to fail | It passes because the seed takes another course, as [its file](bugs/quota-met-in-a-rush.md) says. It is no evidence of a fix |
| `6c3b9218` | the test of a machine that goes back with its marker | expected to fail | It asserted a lost commit. Its other assertion still counts, since it has another message |
| `6c3b9218` | the two tests of stores that wait for a dead group | expected to fail | They asserted the wait. A passing test still checks that the store is whole after the power loss, and the other still checks that it opens in the end |
| `6c3b9218` | the test of the lost lock | split, and one half expected to fail | Sound. That half is a plain test again, since [the argument has held](bugs/lost-lock-hides-an-earlier-commit.md#it-breaks-no-promise) |
| `6c3b9218` | `a_handler_is_stopped_in_time_when_its_caller_is_rolled_back` | new, and expected to fail | Stricter |
| `1aad10cb` | `a_cycle_is_broken_although_much_redo_waits_for_the_disks` | deleted, minutes after it was added | It could not show [its bug](bugs/held-back-server-reports-no-waits.md), which lies in the daemon. That left the bug with no test |

## Changed after the full suite had failed
A second reader, who wrote none of these, gave the verdicts by reading.

| test | change | verdict |
| --- | --- | --- |
| `it_serves_their_retries_after_the_load_has_ended_too` | This expected failure began to pass by chance. It now demands the promise of eight seeds, its own included | As strict |
| `made_up_answers_to_fences_restore_records` | It failed once groups of four waited longer. It now also sees what a host had counted before a crash | Formally easier to meet, but it was wrong: its own crashes erased the evidence. Seeds and draws are unchanged |
| A Python test that let a store's handler write unjoined | Reversed | It asserted a bug |
| `a_cluster_that_is_restored_to_before_its_first_start_repeats_no_id` | New, and now expected to fail, since [its fix was taken back](bugs/first-run-repeats-ids.md) | The same condition. The better way is to replace the Java test's setup, and restore the fix |

Three new stories name the hosts of a group of four, and failed in the second run, with six replicas. They are left out of that run, as others of their kind are. Nobody has read that choice a second time.
Two are about a fork beside a lost disk. The third is `a_fence_whose_answer_is_slow_does_not_get_it_again_and_again`: with six it had 92 parts under way, against its limit of 40 for four, and that was not traced.
