# The tests that changed with the cheaper commit

Each author listed the tests and judges that they changed or removed. Somebody who wrote none of that part then compared the list with the diff. Where the two differ, the second reader's verdict is what stands. [Earlier changes](changed-tests-0.4.0.md) have a page of their own.

## The commit without proofs
- `dev/sim/src/truth/views.rs`, `Truth::show`: freshness is not demanded of a value that an owner is *shown* from a replaced machine that runs on **while it skips proofs** (`replaced_against_the_word`, set in `faults/word.rs::note_replacement`). The word says that such a machine is off, so this cannot occur with a true word, nor in any seed without bit 48: for those the judge is unchanged. Commits, `confirm`, mixes and services with standbys are judged as before even there. It was added after seed 285873023221900 failed the new `skipping_proofs_breaks_no_promise_with_six_replicas_last_calls_or_vetoes`; that seed is still in the test.
- `total_cost` got a third argument; the limits of the two old tests in `dev/sim/tests/costs.rs` are unchanged.

### Second reader
- **The judge of freshness (`Truth::show`): accepted.** It excuses only values that an owner is shown by a replaced machine which runs on while it skips proofs, which the word rules out and the manual names. Commits, `confirm` and mixes are judged as before. The store with standbys has no real host's id, so it is never excused. Seeds without the word are unchanged.
- **`news_is_held_up_without_proofs`, 120 s: accepted** on reading. It has the same faults, rules and need, and more rounds. I did not run it.
- **`failover_of_a_service_just_named_without_proofs`: the replacement was weaker, and the scenario is restored.** `failover_amid_moves` names no running service. Now only its rounds of reverts kill daemons instead, with the word. Its one run broke no rule about data, but rules about time on starved cores. (This change of mine has no second reader.)
- **Missing from the list: the whole Python suite had stopped testing proofs,** since its three hosts had the word. They now have a file that stands in for a VM generation (`clients/python/tests/cluster.py`), so `test_an_abort_is_forced_first_...` passes unchanged. The unforced abort is safe with the word: a root that has stopped never writes a decision, and a takeover can only say "aborted". No Python test has the word now; the audit's `python_*_without_proofs` do. The few Rust tests with one or three replicas are about operations, and keep the word.
- **No fence for a new term of a run that lives on: accepted.** The writer keeps each batch until the ledger has it, and proposes it again. Any doubt (another term's record, another epoch, the word taken back) falls to the fence.
- **The call waives the proof: accepted.** A caller without the word, or of 0.3.0, never waives, and that passes down the tree.
- `no_false_alarm` in `no_majority_without_proofs` is the open bug `late-joining-call-clashes-with-an-earlier-one`, a needless veto that has nothing to do with proofs.

## Watchers and paced links
- `proofs::a_congested_host_sends_a_return_only_once_its_guardians_have_proved_it` and `proofs::a_congested_host_gathers_its_returns_in_one_entry_and_needs_no_word_to_the_caller` went with `congested`. `pacing::a_paced_host_sends_a_return_only_once_its_guardians_have_proved_it` has the same assertions. `pacing::a_paced_host_sends_its_entries_together_and_needs_no_word_to_the_caller` asserts that five returns leave at one moment within 4 ms, in place of "at most two entries" (packets are now shared, and entries are not). Both also run with six replicas.
- Four stories asserted that a store where the transaction had *waited* hears nothing before the root knows, which a watcher now does on purpose. Each keeps all its assertions, on the same path as before:
  `decisions::a_decision_that_the_guardians_hold_commits_although_the_root_dies_before_it_knows` and `decisions::a_store_that_loses_power_before_the_root_knows_waits_for_its_redo` also lose the message `Deciding`;
  `decisions::nobody_in_a_deep_tree_lets_go_before_the_root_knows` and `reopening::a_commit_that_no_host_has_learnt_is_kept` no longer mark the store as contended.
  The watched cases are new: `watchers::a_watcher_lets_go_before_the_root_knows_and_the_commit_outlives_that_root`, `watchers::a_watcher_deep_in_the_tree_lets_go_and_tells_those_below_it`, `reopening::a_commit_that_only_a_watcher_has_learnt_is_kept`.
- The simulator must now also reach `commits_watched` and `messages_paced`, and aims faults at `Deciding` and `Stored` as at `Commit`.

### Second reader
The list is whole, and no test got weaker.
- The two `congested` stories: their successors keep the assertions. "Five returns at one moment, within 4 ms" fails if each leaves by itself, as "at most two entries" did. The second now also runs with six replicas.
- The two `decisions` stories that also lose `Deciding` play the same fault on the same path, with the same assertions. The two that no longer mark the store as contended do too, and each has a watched twin.
- One fault had no watched twin: the store's group loses power before the root knows. It now has `watchers::a_watcher_that_loses_power_before_the_root_knows_waits_for_its_redo`. `backups::a_commit_that_only_a_watcher_has_learnt_is_restored_at_both_stores_or_at_neither` adds a cut at that moment.

## Overload
- Five expected failures are plain tests, with bodies unchanged: `five_seconds_after_a_slow_spell_even_…`, `six_hosts_with_guardians_recover_…`, `a_long_stall_at_hot_keys_…`, `waiters_that_are_older_than_the_head_…`, `a_service_that_sleeps_…_delay_every_call`.
- load.rs and stories/overload.rs: the counter `slow_start_rounds` became `full_network_epochs` (it counts each epoch in which round trips shrink or hold the window). `Conditions` got `never_rolled_back: false`.
- The six unit tests of slow_start.rs moved to overload/tests.rs and drive `Admission`. A window needs transactions that take time, so they take 40 ms, or 500 while the network is that late. All six have their old cases and limits (see below).

### Second reader
- The list was whole. brake.rs, floor.rs and limit.rs had no unit tests, and the four of the old window.rs are in crowds.rs. (The change to `cycles_broken` in load.rs is the detector's.)
- Two ported tests had been looser. The window was changed so that they pass with the cases and limits of 96eb4a69: `a_short_standing_queue_…` (a constant 30 ms, under 10 begins) and `a_queue_that_grows_starts_the_window_before_it_is_a_jam_…` (the six old cases). The latter asks that a window exists, where the old one asked that pacing was on. That window keeps at least 8 places, so it is gentler than the old pacing. The author's variant stays beside it. Nobody has read these two after me.
- `full_network_epochs` does not count that early, gentle window, whereas `slow_start_rounds` counted all pacing. So the four tests that want it to be zero prove that no jam was seen, and no longer that nothing at all was limited.

## Plans
No existing test lost an assertion. The history checker (dev/lab/src/check):
- `cells.rs`, `blind.rs`, `counters.rs`: a committed attempt without answers is no longer `HalfCommitted` if it was told `unknown`, has no `commit_us` and no op was answered. Only a plan can be so. Its write is placed where its value fits, and is then judged as any other; if none fits that is `LostUpdate` or `LostWrite`; if it is unclear the cell is listed as not judged. Tests: dev/lab/tests/check/plans.rs.
- `decision.rs`: stricter. An `unknown` without `commit_us` is now timed from when its owner was told.
- `stuck.rs`, `stranded.rs`: only attempts marked `plan` are treated differently (their ops are answered together, so one proves no wait, and may hold its lock from when it was sent). `stranded.rs` now merges the holders' spans first: the same union, without the waiter's own.
- `outages.rs`: only caches when a service may have moved.
The simulator:
- `Truth::abandon` records no abort for a plan whose owner had sent Commit. For every other transaction it is unchanged.
- `World::set_back` drops unread `Begin`s only in runs with plans (2^52), whose ids its judges could not follow. Reverts keep them.
The conformance drivers print a plan's `plan_call` after an abort's reason, and nothing more otherwise.

### Second reader
- Changed test: `a_comparing_host_runs_on_although_it_has_missed_the_end_of_its_epoch` was an expected failure, and is now a plain test, with the same body.
- The history checker: the list above covers its diff, and it is as strict as before for attempts that are no plans. One exception: `has_lost_replies` does not look at `plan` (the trace format has no such mark), but our recorder writes that shape only for plans.
  Six spoiled forms of a real history of plans were each caught, and a sound blind write passed.
- For plans it is weaker, since their ops are answered together: a stuck cycle of plans with several ops is never proved, two waiting plans excuse each other in `stranded.rs`, and two blind writes in a row leave their whole cell unjudged (listed as such).
- Not read: the changes to `Truth::abandon` and to the conformance drivers.

## The detector
Expected failures that are now plain, with the same limits: `liars_of_many_users_keep_no_knot_of_many_waits_standing`; `cycles_are_broken_in_time_although_two_hosts_are_800_ms_slower` (eight seeds in place of one, and it also demands that all are broken and none falsely); `a_knot_within_the_limit_is_undone_in_time_on_a_third_of_a_core` (was `so_is_one_within_the_limit_on_a_third_of_a_core`).

| test | change | why it is as strict |
| --- | --- | --- |
| `cycles_broken` in `dev/sim/tests/load.rs` (seven tests) | 3 s from when the last member waits at its lock, not from 1.5 s. The run goes on 3 s longer. A ring that never closes is excused, but at least five of ten must close | It is the promise's own clock. A ring that closed and has no victim by the end counts as late |
| The knot tests, moved from `untangling.rs` to `crates/deadlock/src/tests/knots.rs`; seven renamed | They now run the confirmation too, and count its turns. Limits are unchanged. An accused edge costs 32 visits, not 128, since no root confirms it any more (a profile gave accusations under 10% of the time; they are charged a quarter) | More work is counted under the same limits |
| `nor_from_32_000_waits_that_it_meets_in_two_looks`, `nor_from_a_young_knot…` | There are no looks now. Same knots and assertions. The second has turns of 18 ms in place of 9, because at 9 the large knot no longer runs out of time | The case that they guard (a turn-away that hits the wrong knot) is still reached, and asserted to be |
| `without_confirmation_there_are_false_victims` (harness: `hold_back_ends`) | A host now says no to itself from its own copy, which no network can forge. So the forged world also delays the reports of ended claims. Same limit | It shows only that the judge notices. That the unforged races are wild enough is now shown by the planted `no-confirmation`, which names `racing_the_detector…` (58 false victims) |
| planted `no-confirmation` | Names the race test. The story that it named now holds the new `roots-are-asked-once` | Two more are new: `ended-claim-counts`, `any-accusation-is-believed` |
| `witnesses.rs`: `answer_only_empty_checks`, and the liars' answer to empty checks | Removed: no empty check is sent | The servers answer nothing, as before for checks with edges |
| `a_poll_makes_no_victim_of_a_cycle_with_an_edge_that_is_denied` | Renamed `a_cycle_with_an_edge_that_is_denied_has_no_victim` | Same body |
| The model of confirmation | A wait and the hold that it waits for are vouched for apart, and a hold may end without an abort. `AskTables` became two rules. Every member starts with its hold, what is confirmed ends at once, and `every_rule_is_needed` uses a ring of two | Ending at once is the worst case for a false victim. Safety is still explored on a ring of three, and each rule still has a counterexample |
| Counter `confirmations_refuted` | A confirmation that had a no and no victim | The races' minimums are unchanged |

### Second reader
The list of changed tests is whole. **One change was weaker, and is restored:** `cycles_broken` counted a ring that never closed as broken in time, up to five of ten. `many_cycles_…_six_times_as_fast` (5 of 20) could so pass with no victim at all, and the controls with half. It now counts only rings with a victim in time, and all its tests hold as before. The clock from the ring's closing is the promise's own, and stays.
The knot tests keep every limit and assertion. The model's safety check keeps its ring of three, and its pruning drops only states after the cycle was real. The forged race got help from its harness and so shows only that the judge notices; the planted `no-confirmation` carries the rest (the author's run; not repeated). `roots-are-asked-once` and `any-accusation-is-believed` were run, and are caught.

## Large stores
- `a_standby_whose_log_limit_is_too_low_does_not_take_over_after_its_restart` (cli/tests/daemon/standbys.rs) was an expected failure, and is now plain. **One wait changed.** It waited until the standby *served*, which is what its name forbids, so it could never pass. It now waits until the standby serves or its claim has failed for lack of room. The faults, the sizes and the final write are the same, and with the bug it takes the same path as before.
- `a_service_whose_disk_stays_full_is_not_closed_for_standbys_without_room`: only `should_panic` went.
- The store's test `Rig` counts scanned records, and feeds pages in its loop instead of by recursion. No assertion changed.
- The simulator's stores keep their values over a lost connection. In two seeds of five they ask for bookmarks every 200 or 2,000 bytes. `bookmarks_found` is a new rare path that the seeds must reach. No judge changed.
- That `Rig` also begins a scan at the tail at the earliest, as a daemon does. That is stricter: without it a planted bug survived.

### Second reader
- `a_standby_whose_log_limit_is_too_low_does_not_take_over_after_its_restart`: accepted. The old wait could end only by the bug. The faults, the sizes and the final write that shows the bug are the same.
- The removed `should_panic`, the `Rig` and the simulator's stores: accepted. No assertion or judge got weaker.
- **The list was not whole.** Seven tests killed only a daemon in order to read a large store back from its log. The store now keeps its memory, so they no longer did. Each now restarts the store too, with the same faults, sizes and assertions. That edit is the checker's own, and has had no further reader.
  Rust (`cli/tests/sdk`): `a_streamed_value_survives_a_crash_and_an_aborted_append_leaves_no_trace`, `a_scan_of_many_pages_is_in_order_before_and_after_a_crash` (which no longer starts an unused second store), `an_idle_transaction_cannot_hold_a_store_at_its_log_limit`, `a_store_whose_checkpoint_cannot_fit_is_read_until_its_limit_is_raised`, `a_store_that_is_beyond_its_new_limit_is_not_closed_at_each_write`.
  Python: `test_a_large_value_comes_back_whole_and_in_slices`, `test_an_idle_transaction_cannot_hold_a_store_at_its_log_limit`.
  They were found by a search, not by reading every test. A test with little data still replays what follows its store's last force.

## Reserved space
[This change was taken back](reserving-space.md), and its tests with it. They, their expected failures and the judge `Rest` are as they were before.

| test | change | as strict? |
| --- | --- | --- |
| `Rest` | The allowance for spares under a quota is gone | Stricter: the bound of `f5844a5e`, apart from the outcomes' allowance, which is untouched |
| `a_guardian_that_meets_its_quota…`, `a_log_with_a_large_ledger_goes_on…`, `a_checkpoint_that_does_not_fit_beside…`, `a_full_guardian_brings_on_a_checkpoint_however…` | Plain tests now, bodies unchanged | Yes |
| `a_log_that_has_met_its_quota_keeps_no_more_at_rest…` (was an expected failure) | **Its limit changed meaning.** It demanded at most four spares at rest. That contradicts `a_log_with_a_large_ledger…`: a ledger of 30 segments needs more, with a quota or without. `surplus_spare_bytes` now counts spares beyond the reserve, and must be 0. It also compares all files of both logs, within its sibling's 4 (70 and 66) | **Not to the letter.** The independent measure is the strict `Rest`, with both of that bug's seeds pinned |
| that one and `a_log_gives_back_the_spares_of_a_shortage…` | **Changed after a failure** (85 files against 69). During their 30 s of rest the guardian now gets a turn every 100 ms. That world fires no `look_at` timers, so the log never made its last save, and the sizes compared depended on where the cleaner's cycle had stopped | Workload and limit are the same. |
| `a_start_gives_back_the_spares_of_a_backlog…` | Renamed `a_log_gives_back…`. The running log removes them within a second, since a start must keep the reserve. Same limit of five files; failures are now injected into the removal too | Yes |
| `assert_all_hosts_work` in stories/log_limits.rs | Kills its helper server afterwards, so that it can be called twice | Yes |
| planted `promises-are-garbage` | The changed test above no longer caught it. It now names `a_host_that_guards_hundreds_of_idle_groups_finishes_cleaning`, which was seen to fail with it | Yes |

### Second reader
The list above is whole. Three bugs of this part are open now, not one: `checkpoint-of-unknown-size-is-not-booked`, `idle-log-keeps-the-spares-of-a-shortage` (open again) and `held-back-server-reports-no-waits` (new).

| change | verdict |
| --- | --- |
| `a_log_that_has_met_its_quota_keeps_no_more_at_rest…` | **Weaker: its comparison could not fail.** It allowed 66 + 4 files on a disk of 70. On a disk of 81 the log rests with 81. It now tries both disks, and is an expected failure again. What did get fixed is held by the plain `…keeps_no_spares_beyond_its_reserve` |
| A turn every 100 ms for the idle guardian | The reason is true, but that is more than a daemon gives. It now gets a turn only when `look_at` is due. `a_log_gives_back_the_spares_of_a_shortage…` passes so with its limit unchanged, and also tries a disk of 81 |
| `a_log_gives_back_the_spares_of_a_backlog…` | As strict in files and faults. The removal comes within a second of the start, by design |
| `Rest`, and the four former expected failures | Stricter, or unchanged |
| `assert_all_hosts_work`, planted `promises-are-garbage` | Not checked beyond `plant-bugs --check` |
