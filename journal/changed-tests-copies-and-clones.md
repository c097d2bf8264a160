# Tests that changed with the fixes for restored files, booted clones and first ids

No assertion about data, limit or seed was eased.

## [A VM generation no longer lets two replicas vouch for a third](bugs/booted-clone-with-a-generation.md)
| test | change | why |
| --- | --- | --- |
| each story that called `show_generations()` | It calls `trust_vouchers()` | That gives it the gate of a fleet with the word on rollbacks, and keeps its proofs. So it still meets the laxer gate, [which it needs](changed-tests-gate.md) |
| the three tests on real processes that used `showing_generations` | They give the word on rollbacks | The same. None of them rolls a machine back |
| `a_reboot_beside_a_dead_host_waits_for_the_operator_unless_the_others_show_generations` | It demands the wait with generations too, and says `even_if` | It asserted the first step of the bug |
| `it_does_not_wait_with_the_word_on_rollbacks_or_if_both_others_show_a_generation` | The half about generations is gone | The same |
| `four_replicas_keep_every_commit_beside_any_reverted_machine_and_any_bad_disk` | No machine shows a generation | The replicas no longer know of one |
| the model's `if_vouchers_are_trusted_a_clone_that_boots_is_safe_beside_a_bad_disk` | It was expected to fail, and now demands the loss under another name | It shows why a generation is not enough. Only the word leads to that gate, and it rules clones out |

## Others
| test | change | why |
| --- | --- | --- |
| `three_logs_whose_files_were_restored_do_not_open_without_the_commit` | It was expected to fail. It now demands the wait, also after a restart | [The bug](bugs/restored-files-go-unnoticed.md) is fixed |
| `a_cluster_that_is_restored_to_before_its_first_start_repeats_no_id` | It was expected to fail, and compared two new clusters. It now restores one | [Two clusters may share ids](bugs/first-run-repeats-ids.md), and one must not repeat its own |
| `a_host_that_has_just_started_believes_a_mere_majority_only_after_a_second` | It calls `want_all` where it passed a flag | The interface changed |

## The second reader's verdict
All stand. Each test that was reversed had asserted a bug, and the two about restored files and first ids are stricter than before. The three tests on real processes that now give the word on rollbacks run without proofs, and none of them is about proofs.

One claim had no test with a daemon, and was false: [a restore with `rsync` went unnoticed](bugs/rsync-restore-goes-unnoticed.md). It has one now.
