# Tests that changed with the fixes to rights and the last resort

| test | change | why |
| --- | --- | --- |
| `replace_stops_at_a_right_that_no_other_host_grants_any_more` | The guardians first forget the host's config | It relied on the operator's copy outranking theirs by its time, which was the bug. The refusal that it asserts is the same |
| `hosts_keep_their_ids_and_options_through_removals_and_a_move_to_new_machines` | It expects the setting to come from the guardians, and no longer from what the others share | A rescue now asks the guardians first |
| `a_plan_can_neither_read_events_nor_use_a_key_in_anothers_name`, `a_client_cannot_ask_for_a_result_in_anothers_name` | The user that they expect has the name `1005:1` in place of none | A nameless user now goes by its number and its host |
| `true_logs_outlive_a_start_on_their_backups` | It is no longer expected to fail | Its bug is fixed |
| `a_host_is_installed_only_once_its_daemon_has_stopped` | It also checks the config's mode | Stricter |

## A second reader's verdict
An independent check compared each test of this area with that of 0.4.0. The list is complete, and none is weaker.
- The first and the fourth relied on a bug, or asserted one. The first still asserts the same refusal.
- The second checks the same setting from a better source. A rescue that falls back on what the others share is now played by `a_rescued_host_has_the_list_that_its_guardians_keep_or_else_is_closed`.
- The third still asserts that the daemon replaces a forged user. The last is stricter.
