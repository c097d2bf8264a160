# Changed tests

A fault test that fails is no reason to change its limits, timing, workload or seed. One that is wrong must be replaced by one as strict, and somebody else must check that.
These are the verdicts of independent checks on the last such changes. They read the diffs and ran next to nothing, so the figures and the causes of failures are their authors'.
Verdicts on other changes are in [the bugs' files](bugs/README.md).

## Stories and the simulator
| test | what changed | after a failure? | as strict? |
| --- | --- | --- | --- |
| `a_busy_ward_asks_only_a_majority…` | Segments of 256 kB in place of 8 kB, and at most 415 messages in place of 449 | **Yes: workload and limit.** It had sent 455 | **In part.** It is tighter within a segment, but meets the end of none. So it no longer bounds the hedges there, which is what had grown |
| `a_spell_of_slow_disks…` | It waits 400 ms more before the cut | **Yes: timing** | Yes. The limit is the same, and no ward could meet it while a guardian that it needs is in a force of 400 ms |
| The operators of the reopening stories and of the simulator | They make the decree first, as the real one does. The hasty one looks four times, not three | With [a fix](bugs/restored-survivor-forgot-its-vote.md) that needs the decree | Yes. No judge changed, and the first look now goes to the decree |
| The simulator's revivals and harassments | Three revivals in ten cut off only the other survivor. The release of locks is judged after a harassment too | No | Stricter. But a seed with a revival takes another course now |
| `nobody_is_shown_a_mix_by_two_calls_at_once` | With a token, the bearer must be stopped before the writer commits | With the fix for [streamed requests](bugs/streamed-request-shows-a-mix.md) | Yes, with the same last assertion. It no longer catches `token-skips-validation`, at which `nor_if_the_writer_has_called_by_a_token` is aimed |
| `a_confirmation_finds_an_old_copy…` | It also runs without pledges | No | Stricter |
| `the_cluster_reaches_the_rarer_paths` | Its body is the same, but in the fuzzers' cluster [stores now die alone too](bugs/fuzzers-met-no-objection.md) | **Yes**, the cluster's workload and dice | Yes, with one more kind of fault |
| `cancel_the_wait_for_a_standby`, for PostgreSQL | It waits until synchronous replication is on, in place of repeating its transaction until then | It seems | Yes. It must still cancel the `PREPARE`, and then see an abort. A later check ran it too: without the fix for [warnings that are off](bugs/postgres-silent-standby.md), it fails |
| `with_the_defaults::the_same_network_carries_the_same_load`, an expected failure | It offers 130 a second in place of 100, and still asks for nine tenths. Its twin with the setting runs both | **Yes: workload.** It had begun to pass | Yes, it demands more. This one was run: at 100 a second ten seeds gave 533 to 583 commits of the 540 asked, so two failed, and the first form cannot be a plain test. At 130 they gave 532 to 579 of 702. Neither form would notice a collapse, so `but_it_gets_back_to_what_it_can_carry` now asks for 480 at both loads |
| `the_newcomer_does_not_wait_for_the_missing_ward…` | After the survivors' second reboot it demands a wait, and gives the operator's word | **Yes**, with [a fix](bugs/gate-skipped-members-after-a-reopening.md) that shows the former demand to be unsafe | For data, yes, and the former demand was indeed unsafe. **It no longer demands that the group recover by itself.** The reboots also come 500 ms later, once the newcomer has caught up, so its first case is no longer run |
| `followers_do_not_count_the_copy_of_a_leader…`, `beside_a_dead_host_all_other_daemons…` | Their cases with three of five run under `machines_are_never_set_back`, and each has a new one with the defaults | **Yes**, with [the fix for five replicas](bugs/set-back-with-five-replicas.md) | Under the setting, yes: the faults and assertions are the same. With the defaults the first no longer depends on the rule that it was written for |
| The simulator's judges of progress, and its harassments | With the defaults, a group of five is owed a decision only with four in reach | With the same fix | **No, weaker than promise 2**, which [an expected failure](bugs/three-of-five-replicas-wait.md) records. The number is the judge's own and not the system's. Groups of five are now set back too |
| The judge of who is well | A spell of a full disk lasts while any running copy of the host is short of space | **Yes: a limit**, in seed 641 | Nearly. It only prolongs a spell that a fault began. But while such an old copy is paused, its successor is excused too |
| The model `completion` | A follower that has taken a handover takes part from then on, and disks may be restored | No | Stricter, with the same property and sizes |
| `rival-never-ruled-out`, `agree_on`, `a_group_that_may_have_three_old_disks…` | They follow the code, or the new words of a stall | The last, yes | Yes |

The fixes for [two stuck chains](bugs/two-chains-throttled-a-host.md), [slow polls](bugs/slow-start-grew-between-slow-polls.md) and [tiny knots](bugs/tiny-knots-turned-a-ring-away.md) only added tests.

## The mirror
These were read and run.

| test | what changed | after a failure? | as strict? |
| --- | --- | --- | --- |
| Three tests of salvage in `replicas/damage.rs` | They harm the frame's mirror too | With [the mirror](bugs/last-page-of-three-logs.md) | Yes. They have the same assertions, and would otherwise no longer need a salvage |
| `damage_the_landmark`, in `daemon/bad_disks.rs` | It finds the record in one or two files, and harms all | With the mirror | Yes |
| `an_unknown_format_is_refused` | It tries format 8 | With format 7 | Yes |
| `a_group_that_may_have_three_old_disks…` | It expects "were" for "did" | Yes, once the message had changed | Yes. The hosts that it must name are the same |
| The audit's `lose_last_page` | It zeroes the mirror's page too, except in `last_pages_are_lost_with_no_operator` | With the mirror | Yes. That scenario still loses one page of each of two logs, and the others lose more |
| The audit's `last_pages_are_lost_with_no_operator` | Its floor of 500 commits had become 200 | **Yes: a limit.** It had 398 | **No, so the floor is back**, beside the new share of 85% in calm. It offers about 1,230 transactions, and had 395 and 417 commits because [its groups wait for 6 s](bugs/power-loss-with-a-host-down.md). It is expected to fail for that alone, with 300 to 499 |

## Pledges
These changed with [the pledge of every call](bugs/set-back-host-forgets-a-first-call.md) and [of more aborts](bugs/set-back-host-undoes-an-unread-offer.md). A later check ran them.

| test | what changed | after a failure? | as strict? |
| --- | --- | --- | --- |
| `a_transaction_that_begins_after_a_set_back…` | The second history's call no longer leaves. It demands that the server hears nothing, in place of an abort | With the fix | Stricter for those faults. **But it no longer reached** a branch that has not voted and hears "committed", which can still happen. `nor_is_work_that_comes_again_under_the_id_of_a_commit` now does |
| `calls_that_wait_for_their_pledges_abort_nothing…` | The same two calls, in the order in which they were made | With the fix | Yes. No call can overtake another now |
| `and_where_machines_may_be_set_back…` | One more force at the birth host | With the fix | Yes. The counts are still exact, and the cost is recorded |
| The stories' servers | All but one set `prepares_when_asked` | With the fix | Yes, since they hear of aborts when they did. With the field off, 395 of 398 stories pass; 30 long ones were left out. One is about the field, and in two a handler hears that its own call has aborted before its `End`, as is recorded. But no story had met [two](bugs/unpledged-abort-held-up-all-calls.md) [hangs](bugs/waiters-hung-behind-an-unpledged-abort.md) of such servers |

## The audit
Where the history does not say that a run had failed, the table says "it seems".

| rule or scenario | what changed | after a failure? | as strict? |
| --- | --- | --- | --- |
| `no_ring_ends_by_yielding` | It excuses a ring of which a member committed before the last request. On a slow network, a refusal may take as long as a call that met nobody, up to 100 ms more than the quickest | **It seems: a limit** | The first excuse is sound, since that ring never closed. **The second is looser** than the former 100 ms, which a call over such a network could not meet. It has a test of its own |
| `deadlines_are_kept` | For Python owners that are rejected, an early timeout is measured from the call, or from the end of the try before | **It seems: a limit** | **A little looser.** The wait to begin rightly counts, but so now does the pause between tries. Late timeouts are judged as before |
| `two_restored_beside_a_silent_third` | The same faults. It now demands the wait, and gives the operator's word | **Yes** | For data, yes. **It no longer demands that the group recover by itself**, which it does not |
| `former_members_start_empty` | The same faults. If a group asks for an operator, it must have two bad disks, and its sound members get the word | **Yes** | For data, yes, since the word is true. **It no longer demands that such a group recover by itself**, which [an expected failure](bugs/two-bad-disks-beside-a-laggard.md) does. Nor does it look whether that group has a laggard |
| `learners_outlive_replicas`, `birth_host_and_participant_lost`, and both forms of `blackout_leaves_one_down` | With the defaults, one commit or waiter must be hit by the fault, in place of 50 or 100, and 1,000 must commit | **It seems: limits** | With the coordinator log, for which they were written, yes. **With the defaults they show much less** |
| The two scenarios `…with_little_calm` | They bring back earlier, shorter forms. Their floor of 500 commits then became 200, and 85% of what is due in calm | **Yes: a limit.** They had 413 to 455 | **Not in the count**, but they add a share. The longer forms keep the floor of 500 |
| `newest_frames_rot_on_three_disks`, which is new | Its three values are in three transactions, not one | **Yes: workload** | Yes. The first form could rot one record on all three disks, which nothing could mend |
| `postgres_defers_a_constraint`, which is new | Plain updates in place of inserts and locking reads | Not recorded | It is another workload, and the first is no longer run here |
| The look at a doubt, in `operators_look_on` | With the defaults, a server holds back its vote while the guardians stop | It seems, since no doubt arose | Yes. The expectations are the same |
| A run that gives up | It is no longer also blamed for too few commits | It seems | Yes. It still fails |
| Known issues | Two of the three must now fail in given words. `last_pages_are_lost_with_no_operator` and `forces_are_counted` are new ones | The new ones, yes | Stricter. The new ones are expected failures, with their demands unchanged |
| Twins | Nearly every scenario runs with and without the coordinator log. There are three new rules | No | Stricter, but `upgrade_in_a_crash` now runs only without it, and `a_restart_waits_and_says_why` only with it. `a_restart_waits_for_nobody` has the latter's place otherwise |

## The simulator's excuses
Each was added after a seed had failed. The first three were checked by somebody who had not written them, and made tighter.

| judge | what it excuses | was it exact? |
| --- | --- | --- |
| The gate | A replica that says it is behind, in a group from which a host was removed | Yes, since a removed host is a lost disk. But the older bound on laggards was a minority, and five replicas that wait for four leave out only one. It is now what the quorum leaves out |
| `Ends` | The messages of censuses | For steps, yes. **For pending events, no:** it counted all that had ever been sent, so one census raised the limit for the rest of the run. Only those on their way count now |
| `Rest` | The time of readbacks, after a storm that delayed them | **No.** It had no bound, so a readback that never ended would have held off this judge for all hosts. It now ends with the time that a disk may take to read the longest log once |
| `Reasons` | A full disk on a host to which the application sent a good token by mistake. That host redeems it, is called, and refuses | Yes, by a later reading. The abort must name that host, the token must not have been forged, and the disk must have been full at some time since the transaction began |
| `Reasons` | A failure that names a removed host which runs on, and has not heard of its removal | Yes, by a later reading. That host must be one of the transaction's, and one of those must know of the removal. It has no end in time, but nor has a removal |

## The latest changes
These were only read.

| test | what changed | after a failure? | as strict? |
| --- | --- | --- | --- |
| `a_start_makes_the_log_and_its_mirror_alike` | A force that only the mirror has must be kept, and no longer dropped | With [the fix](bugs/damaged-force-passed-for-a-torn-tail.md) | Yes. The former demand was the bug |
| `an_issuer_that_is_set_back_leaves_no_request…`, once an expected failure | The writer commits only if it is served | With its fix, so it did not pass unchanged | Yes, with the same faults and last assertion. An expected failure shares its helper and still reaches the mix. Nothing there demands that the writer ever gets on |
| The judge of who is well | A disk with a quota counts as full if it was short after any input of a turn | **Yes: a judge**, in seed 2199023256928 | Yes. It is the same condition, looked at more often. As before, it takes the host's own word |
| `nor_does_one_client_whose_own_work…`, `full_network_of_six` | One is no longer expected to fail, and the other is split | No | Yes, unchanged |
| `other_hosts_do_not_sweep_a_knot…` | Its starved hosts now count as strained, and a victim that has ended is skipped | With the fix. Its turns of 25 ms are over the 20 ms that an unstrained host now tolerates | **Nearly.** The limits are the same, and a real host that is so late is strained. But the test now hands the detector the flag that it needs to pass, and a skipped victim is not judged |
| `nor_does_it_if_an_earlier_run_took_that_step_unheard` | It is no longer expected to fail | No | Yes, unchanged |
| `a_busy_ward_asks_only_a_majority_across_the_ends…`, an expected failure | Sixteen seeds in place of one, and a slow force counts as its failure too | **Yes: seeds and the accepted reason.** It had begun to pass | As a demand, stricter. **As a witness, weaker:** one miss of either kind in 128 cases satisfies it, so it no longer shows that the count of messages is still too high, nor that the end of a segment is the cause |
| `the_cleaner_does_not_keep_a_disk_full…` | Its forces were first given records, to make it end. That was undone, and it now also bounds the refusals that go unnoticed | **Yes: workload**, and that hid [a bug](bugs/full-disk-did-not-show.md) for one commit | Stricter now. The workload is the first one, and the system was fixed |
| The simulator's operator | It takes the last resort where two newcomers of a reopened group ask for it beside a restored survivor | **Yes**, in seed 545 | For data, yes. **For progress, no:** no judge changed, but `Rest` now passes where the group cannot recover without a last resort. [An expected failure](bugs/restored-survivor-stalls-its-newcomers.md) records that. The rescue is also wider than that bug, since it does not ask whether a newcomer has restarted |
| The audit's `postgres_service_moves`, which is new | At its end the first service comes back on the operator's word, and its fault ends | It seems | Stricter. Every expectation stays, and there is one more |

## With the fixes of seals, markers, skipped runs and trails
These were only read, by somebody who did not write them.

| test | what changed | after a failure? | as strict? |
| --- | --- | --- | --- |
| `assert_both_branches_are_kept` | It also demands that the ward's records are all of one branch, and all there | With its fix | Stricter. The faults and the earlier assertions stay |
| `so_is_one_that_gives_way_to_a_snapshot`, `nor_does_it_if_those_three_reboot_again_before_they_meet_the_fourth` | They are no longer expected to fail | No | Yes, with the same steps |
| `a_copy_does_not_replace_what_the_leader_counts_as_matched`, and the store's `entry_of` | A message gains an empty field | No | Yes, unchanged |

## With the fixes of the guard, of certificates and of two judges
Somebody who did not write them read these, and ran those that say so.

| test | what changed | after a failure? | as strict? |
| --- | --- | --- | --- |
| `an_old_disk_and_an_empty_one_say_whom_they_wait_for…` | Host 0's message is demanded inside the wait for host 1's, and not at once after it | **Yes: timing** | Yes, in faults, words and the one limit of 30 s. It no longer demands that host 0 speaks first, which nothing promises: its count of knocks does begin anew when host 1 starts |
| The simulator's `awaited_ends` | A server is not judged at the very instant at which its pause ends | **Yes: a judge**, in seed 2201724366932 | Yes, but for that instant, in which it cannot have read anything. The next look judges it by the same limit, from the same beginning. No test holds that case |
| The audit's `operators_look_on` | It waits for all services before the scene of a doubt | **Yes: timing.** It had hung | Yes. The expectations are the same, and a service that never returns still fails the run, after 300 s. Of two runs, one failed for another reason: `deadlines_are_kept` blames a `timeout` for votes that a pause made late, which the protocol allows |
| The audit's `promises.py`, `twins.py` and known issues | New scenarios count for P22, P86 and P89, and three of them are expected to lose a commit | No | Stricter: no earlier scenario or rule is dropped or excused. All the new ones were run, and those three failed in just the given words. But the four about disks and machines that go back accept a group that serves nothing, so `a_machine_of_four_goes_back` shows no progress. Without Prometheus those of the alerts do not exist, and P86 is unchecked |
| The guard's fuzzer `accounts`, and its tests' `ask` | They say whether a transaction is active, in place of the time | With the fix | Yes. No assertion changed, offers still end in mid-run and all at the end, and none ends in `ask` |
| `a_strangers_long_chain_is_refused_unread…` | Its handshake has moved into a helper | No | Yes, unchanged |
| The tripwire's `hold`, and `Fleet::retire` | A `Followed` is held only if it says `Told`. The second is split in two | No | Yes. No earlier test held that kind |
| `a_marker_that_is_blank_or_torn…`, the stories' `follow`, and the rigs of the SDK's store and its fuzzer | A value gains empty fields | No | Yes, unchanged |
| `a_checkpoint_whose_records_leave_much_of_each_segment_unused…` | It is no longer expected to fail | No | Yes, with the same steps |

## Two earlier changes
| test | what changed | after a failure? | as strict? |
| --- | --- | --- | --- |
| `outlasts_liars`, in the stories of witnesses | Each liar has a host and a user, and `nor_do_many_that_take_turns` is no longer expected to fail | With [the fix](bugs/many-liars-can-shield-a-cycle.md) | Yes. The earlier callers get host 7, as before, and user 0, which is what a server without one has. Lies, phases and limits are the same. That test now shows only liars of one user, and an expected failure has those of many. All 26 were run, and pass |
| `a_cycle_through_the_second_sharer_of_a_row_that_no_key_names…`, `so_it_is_if_that_writer_is_unlocked`, `so_is_one_through_any_kind_of_sharer_and_writer` | They became expected failures when the search for sharers was undone | **Yes: the fix was taken out** | **No: the system does less**, and [that is a known issue](bugs/postgres-sharer-without-a-key.md). Their steps and demands are the same, and only a `timeout` satisfies them. But the third stops at the first of its seven cases that fails, so the later ones are no longer run, and a wrong end there would go unseen |

## The log's last file, and hand-overs
These were only read, by somebody who did not write them.

| test | what changed | after a failure? | as strict? |
| --- | --- | --- | --- |
| `restart_without`, in the store's tests | A frame of the last segment rots in the mirror too | With [the fix](bugs/log-ends-without-a-mirror.md) | Yes. The assertions are the same, and demand that the frame is gone, which a mirror would prevent |
| The guard's `accounts` and `ask` | The guard is told whether a transaction is active, in place of the time | With [the fix](bugs/ended-hand-overs-counted-for-an-hour.md) | Yes. No assertion changed, and hand-overs now also end in the middle of a run |
| Three tests of the mirror, and `a_checkpoint_whose_records_leave_much…` | They are no longer expected to fail | No | Yes, unchanged |

## With the second round of fixes
These were only read, by somebody who did not write them.

| test | what changed | after a failure? | as strict? |
| --- | --- | --- | --- |
| `a_handler_that_has_only_locked_rows_may_reject` | It has become an expected failure | **Yes: its fix was undone** | **No: the system does less**, and [that is a known issue](bugs/postgres-reader-cannot-reject.md). It must fail at the first of its seven cases, so the other six are no longer run. One of those has a test of its own now. Any other error in the first case satisfies it too |
| The Python tests' `layered` application | It has more routes, and one more middleware | No | Yes. That middleware passes everything on, but for one error on one new path |
| `stall_of_a_newcomer_after_an_upgrade` | It can restart the host early | No | Yes. Its two earlier callers do not, and demand the same |
| `a_replacement_that_guards_nobody_can_give_up_its_own_replica` | The replacement starts on an empty disk | No. It seems that it had not met its bug | Yes, with the same demand. A start on the former disk is no longer run there |

## An end for each mark
Only read, by somebody who did not write it. `a_marker_that_is_blank_or_torn_proves_nothing` names the new field of a mark, and is as strict as before.

## The votes' time, and seats that an empty disk has filled
Somebody who did not write them read these, and ran the first.

| test | what changed | after a failure? | as strict? |
| --- | --- | --- | --- |
| The audit's `deadlines_are_kept` | It excuses an early timeout that [blames the votes](bugs/audit-forgot-the-votes-time.md), 3 s or more after the request to commit, beside a fault | **Yes: a judge**, in seed 747637 | **As strict as the promise, and looser than before.** The former rule forbade what the guarantees allow, and the 3 s are theirs. Without a fault nothing is excused. But any fault on one of its hosts or their guardians will do, however short, and even one that a majority should mask. So votes that hang beside such a fault now pass this rule. The rule's tests pass, and show two refusals but no acceptance. The failed run's record now passes |
| `start_after_empty_disks_with_seats_elsewhere`, and `a_marker_that_is_blank_or_torn…` | The first one's setup has moved into a helper. The second takes the default for a new field | No | Yes, unchanged |
| `also_if_the_empty_disks_have_copied_from_the_fourth_host`, which is new | Its first draft demanded that the log open by itself. It demands a wait, and gives the operator's word | **Yes**, before it was committed | For data, yes: the word is true, and all 30 records must be there. **It does not demand that the group recover by itself.** Its control without markers must wait too, so the marker is not the cause. The draft was not seen |
| The planted bugs `short-log-resumes` and `no-reminder` | Their patterns follow the code | No | Yes, they plant the same faults. Whether they are still caught was not tried |

## The commit with one force, and the other changes since `a3d0c0d2`
An independent check read the diffs of the judges, the stories, the log's tests and most tests on real processes. It only skimmed the audit's new scenarios, and did not check the planted bugs. It ran only what it changed itself.
One promise was narrowed on purpose: a handler on an old copy or a rolled-back machine, or one called from there, may see stale values. Every other promise must be tested as strictly as before.

### Not justified
| test | change | why | verdict |
| --- | --- | --- | --- |
| The simulator's judge of handlers' views | It excused every handler whose path had a host with an old copy, also on the successor, or the reverted host, also before the revert | The narrower promise | **Wider than that promise, and now tightened.** The handler must know of a read on the old copy, or of one after the revert. In about 7,000 seeds no view broke that |
| The simulator's judge of tokens | Any token could be used twice if its transaction had called the reverted machine | A reverted issuer forgets a use | **Too wide, and now tightened** to tokens of that issuer, after the revert |
| `a_transaction_that_only_read_forces_nothing`, `each_vote_costs_only_what_it_must` | A reader may force after a pause, and a plain volatile vote forces on its own host | The new commit does so | **Weaker than "reads force nothing".** The former demands are back as expected failures, and [the bug](bugs/readers-force-by-default.md) is open again |
| `no_turn_after_a_long_field_…` | A direct test of the cause replaced seed 3535 | The bug was fixed | The new test is good, but **no seed need go**. All three that once failed now run too, and pass |
| `dev/sim/tests/costs.rs`, after a pause | All limits on fsyncs and packets rose: for one host, from 8 and 18 to 24 and 36, and from one force to two | Hosts name their witnesses, and drop them again | **A limit was raised to meet the result.** The test is new, and no promise sets these figures, so they stand as the record of a loss |
| `without_the_rush_those_processors_are_quick_enough`, and the first answers in `past_the_limit_of_its_keys…` | Both passed, and are now expected failures | 71 of 80 cycles are broken in time, and 86% of owners are answered in a second, of 90% | **Regressions: the system was not fixed.** The first breaks the promise of 3 s. Workloads and limits stand, and the [late cycles](bugs/cycles-in-a-rush.md) and [late answers](bugs/defaults-carry-less-load.md) are known issues |

### The system does less, and says so
| test | change | why | verdict |
| --- | --- | --- | --- |
| The audit's `a_restart_waits_for_nobody` | It sets `coordinator_log = false` | With the defaults, stores now wait for a fence | Weaker for the defaults. The changelog and the fault model state that wait |
| `the_birth_host_answers_alone…`, `survivors_that_have_run_all_along…`, `survivors_that_may_have_been_set_back…` | Only a lone restart is played; the hosts are idle first; more groups are reopened | A fence needs a majority of every group | As strict for data. Weaker for time, by the same wait |
| `hot_keys_recover_from_a_pause…` | At its first speed it is now an expected failure, and passes only on machines three times as quick | It ran under a setting that no longer spares any work | Honest: the workload and limit stand, as [a known issue](bugs/defaults-carry-less-load.md) |
| `hosts_that_must_force_first…`, `sdk/costs.rs`, the packets of a force in `load.rs` | Plain two-phase commit takes four round trips for three, calls cost records, and a commit twice the packets | Proofs | Justified. Exact counts stay exact, and the former defaults cost at least as much |
| The simulator's judge of reasons, again | A fence is excused while its birth host is closed, not only while that is ill | A seed failed | **Wider after a failure.** A host that rebuilds its log answers no fence until it opens, which the fault model now states |
| Three rows of `nobody_can_change_what_a_statement_has_read…` | A session that bypasses the adapter may insert a key that was found absent | Absent keys are locked by name | Justified, since the reader then aborts. It is an upgrade step |
| `a_survivor_that_is_cut_off_with_the_operator…`, `a_ward_that_is_set_back_to_before_a_reopening…` | Two expected failures have gone | The operator must now say that silent machines are off | Justified by that rule alone. A false word still lets the old epoch commit, which the second asserts |

### Justified
| test | change | why | verdict |
| --- | --- | --- | --- |
| The simulator's judge that no old copy serves a call | Deleted. Every reply to an owner is judged for freshness instead | The narrower promise | Yes. It has no excuse for clocks, which the former had |
| Its judges of reasons and of closed sessions | They excuse a failure during a fence at a group in trouble, and the restart of a store with stray work | New, documented behaviour | Yes. Each needs its cause to be present |
| Its judge of disks | Watermarks and news count as live bytes, the news with a quarter more for its frames | Seeds failed once ledgers held them, and one still did without that quarter | Yes, with doubt. It adds only the size of new state, but the limit was raised three times after failures, and nobody has shown that the new trim had no share in them |
| Its judge of rest | If only cleaning is left, it waits for two more of the pauses that the news adds to a save. Below one segment of news that is nothing | At 700 hosts with segments of 2 kB, the news makes each save wait nearly 3 s | Yes, with doubt: it is looser, though no promise rests on the old limit. The check asked for a whole pause of quiet in return, which seed 1099521673000 fails. Its cleaning resumes after 3 s, and that run was too slow to follow to its end |
| Its judge of held redo | A removed host's parts may stay until their outcomes are forgotten | Such a host may run on and ask. Seeds failed once that was fixed | Yes. No other part is excused, and these must still go |
| `RARE_PATHS`, and the fuzzers' lists | The counters of deleted mechanisms gave way to new ones | | Yes. Every kind of seed must now reach all |
| The audit's `no_handler_sees_a_mix` | It excuses handlers on the path of a revert or an old copy, while that lasts | The narrower promise | Yes, though it cannot tell a successor from its old copy. Uncommitted values are never excused |
| The audit's twins, its rules for reused ids, and the other load tests | One run with the defaults | The setting no longer changes the commit | Yes. Four lowered floors and two expected failures went too |
| `leases.rs`, `handlers.rs`, `views.rs`, `set_back.rs`, `old_copies.rs` | "The call is not delivered" became "the reply is not shown" or "`confirm` fails". "The writer waits" became "the handler is stopped first" | The narrower promise, and news in place of eras | Yes. The faults are kept, and most are played in twelve ways. But `a_bearers_host_that_is_set_back…` now reverts to a snapshot of the present, so it adds little |
| `learners.rs`, `implicit_votes.rs`, `restarts.rs` | Tests of learners and trust became tests of proofs, with the same faults and outcomes | Those mechanisms are gone | Yes |
| The gate's `an_old_copy_does_not_pass_the_gate_again…` | 40 seeds for one. After a second, the successor gets all messages until it opens | Its setup passed by luck | Yes. That seed and the assertion are kept, and messages go to either copy again before the part that is judged |
| `many_rosters_on_a_small_disk…` | One trim is allowed with a planned save, and then none for 15 s in place of 5 | It failed with larger ledgers | Yes. A cleaner that never rests still fails it |
| `commits_do_not_wait_for_guardians…`, `sdk/costs.rs` | The first leaves out a run's first commit. The second measures again if a proof was late | A first proof is a force, and so is a late one | Yes. The other 4,999 commits have the same limits, and the counts are exact |
| Two tests of `fleet reopen` | They wait until restarted daemons listen | One failed in 1 run of 48, when the command rightly counted two starting daemons as silent | Yes. Faults and assertions are the same |
| The audit's `alerts_tell_of_closed_stores` | A guardian reboots too | One reboot no longer closes a store | Yes. Both alerts must still fire and clear |
| The mirror's tests | Two expected failures, and a test that asserted the bug, now demand a wait for room | The log never forces without its mirror | Yes, stricter |
| Tests of briefs, `pledge_lock`, streams and late marks | They demand a refusal, or are gone | Those features were removed | Yes |

## Six replicas, one cap on a queue, and the other changes since `867efd1f`
An independent check read these diffs, and ran nothing. It read new tests only where they had been changed again.

### Weaker than before
| test | what changed | after a failure? | as strict? |
| --- | --- | --- | --- |
| `a_stall_at_hot_keys_turns_no_owner_away…` | It passed, and is now an expected failure. A new test with its faults lets a tenth fail | **Yes**, with 451 refusals | **No. The test was right, and this is [a regression](bugs/stall-refuses-owners-without-retries.md).** It now stops before its second fault |
| `replay/power_loss.rs`, which is new | Its hottest key had 50 updates a second, and then 2 | **Yes: workload** | **No.** The first workload is back, and must commit with a clean history. But only the easier one must do so in 5 s. [The first took 5.4 s](replicas-model.md#a-power-loss-on-real-processes) |
| `hosts_whose_clocks_agree_ping…` | Its replacement begins the waits at different times | With [batched checks](follow-up.md) | **No.** Waits that begin together are checked in step again, and only the load tests play that |
| The slow start's ten unit tests | Five replace them. The rate must be back in 4 s, not 3 | With a new controller | **Not in that limit.** Unchanged load tests and stories still play backlogs and recurring slow round trips |
| The models `ballots`, `era` and `fence` | Deleted with the old commit | No | **Not quite.** They also had forgetting, chained transactions, and plain votes beside votes from memory, which `one_force` lacks |
| The lab's judge of stranded locks | It excuses a call that ends within 1 ms of a nested call that ran beside it | **Yes: a judge** | Looser, with reason, since the root holds such replies. But nobody knows why the calls of the failed run took 6 to 8 s |
| The simulator's judge of recovery | Six replicas may wait after [a reboot beside two dead hosts](bugs/reboot-beside-two-dead-hosts.md), or [between two branches](bugs/reboot-between-two-branches.md) | **Yes: a judge**, for the second | Looser, since both waits protect commits. The second excuse took the replica's word after any rollback, and now ends once three other guardians agree. Stricter with one host down |
| `followers_do_not_count_the_copy…` | Only its twin with the defaults is left | With `machines_are_never_set_back` | The fault is played, but only the model `completion` still depends on the rule |

### Justified
| test | what changed | as strict? |
| --- | --- | --- |
| Other tests of `machines_are_never_set_back`, and the judge of progress | They run with the defaults. Cases of the setting alone are gone, and two reopenings give the operator's word | Yes. Three of five is still played, as an expected failure. The simulator now also plays the rollbacks that the setting excused |
| Six stories of holds and of the mark `THRASHING` | `stuck_blockers_delay_no_begin` replaces them | Yes, but for the regression above. Bystanders may wait 5 ms, not 2,550 |
| The lock table's tests of that mark | They test the cap, which lets in five and not two, after a sign of contention | Yes, the counts are exact |
| Two stories of slow calls | The delay is between the hosts, since [a server's own time](server-time.md) no longer counts | Yes, with the same times and assertions |
| Python's `test_checkpoints.py` and `test_demand.py` | Deleted, since Python now runs the Rust store and lock table | Nearly. Rust's tests play those crashes and rushes. The room of a resumed checkpoint is checked in one fixed order, not in random ones |
| The store's tests of shards, and the story of a mark's subject | Deleted with those mechanisms | Yes. The crash tests have the same events |
| Five expected failures | They now must pass, unchanged | Stricter. But by one report `hot_keys_at_their_limit_recover…` loses owners in six of eight seeds |
| Tests on six or more real hosts | The daemon's and the SDK's fixtures and the audit keep four replicas. Chaos and upheaval run four and six, and the rest take the new default | Yes, though the rest no longer run four |
| The audit's `sizes_at_their_limits` | Values over 512 KiB must be taken, and such keys refused | Yes, for the new limits |
| The audit's `outcomes_are_remembered` and `provoked_it` | They excuse an idle attempt whose id a relay may have had before a revert, and a veto by `amalgam abort` | Yes. Only new scenarios have those causes |
| The audit's new scenarios with six replicas | A guardian sleeps only after a replacement, and two empty disks get the operator's word | Easier than at first. The command refuses the first form, and P100 states that wait |
| Tests of formats and copysets, the fuzzers, and the simulator's moves | They follow format 9 and groups that grow | Yes. Some seeds take another course now |

## The last changes, up to `e8edf107`
A second independent check read these diffs and the logs of the failures, and did not run these tests. It also read the changes behind five rows above again, and agrees with them: the lock table's, the slow calls', and the audit's three.

| test | what changed | after a failure? | as strict? |
| --- | --- | --- | --- |
| The proxy's `a_time_in_a_statement_is_read_anew…`, and two tests that share its helper | They wait until nothing is prepared before they go on | Yes, once. The test was wrong: see below | Yes. A stale time would still fail the same assertion, and a transaction that stays prepared now fails too |
| The fuzzers' cluster | Host 2 loses power whenever host 1 does | **Yes: workload.** Three tests found that their ten seeds no longer reached a fence | Stricter. It adds a fault, and keeps all seeds and assertions. Other hosts still crash alone. But the change that lost the fences was not traced, and the three kept seeds of `long_fields` may take another course now |
| The simulator's `lose_a_majority` | It spares one replica of a smaller group that it would have wiped whole | **Yes: a fault** | Yes. Such a run panicked in the fault's own code, which needs a survivor. It draws no dice, so other runs are the same |
| `nor_does_a_save_that_shared_its_fsync…` | It is renamed `an_idle_log_is_trimmed_after_a_save…`, and must pass | No | Stricter, with the same body |
| The audit's `without_majority` | With six replicas, two dead hosts excuse no late decision | No | Stricter |
| The audit's `restore_service` | It skips a service with no confirmed write before the cut | **Yes** | Slightly looser, with reason, since the cut need not know that service. The same cut is still restored as a cluster. But those restores alone meet the floor of twelve, so a run that skipped every service would pass |

The proxy's test read the same time twice through a session that bypasses Amalgam. A stale `'now'` would look the same, so the log alone cannot tell the two apart. The code can:
- A stale time needs a statement that was parsed earlier. A client's statement runs only through `Query::run`, or after `parse` in `keyed.rs`. Both first call `forget_if_it_has_a_time`, which depends on the text alone and drops it from both caches. No timing enters into that, so a miss would fail every run.
- The race is real. The daemon forgets a transaction once it has sent `End`, and the adapter runs `COMMIT PREPARED` only on hearing that. The test waited only for the daemon. [The manual](../docs/postgres.md) already said that such a session may see a commit late.

## Failover, pacing and wide starts, since `89db7f92`
An independent check read the changes to existing tests and judges, also those that their authors had not listed. It ran the simulator, and the stories that it changed. The tests on real processes and the audit were only read.

| test | what changed | as strict? |
| --- | --- | --- |
| `the_thrashing_of_one_user_neither_holds_nor_marks…` | It allowed the new mark `PACED` on both of its tries | **No, so it is now exact.** A try that can yield must have only `CAN_YIELD`, and the other only `PACED` |
| `a_blocker_marks_its_calls`, `every_call_but_the_first…` | They expect `PACED` too | Yes. The marks are still compared exactly |
| `a_stall_at_hot_keys_turns_no_owner_away…`, `hot_keys_at_their_limit_recover…` | The first must pass, with the same body. The second runs two more seeds | Stricter |
| `old_waits_that_began_at_different_times…` | Replaced by `hosts_whose_clocks_agree_ping_their_crowds_at_different_times`, which it had itself replaced | Yes, and this one plays [the real fault](bugs/crowds-were-pinged-in-step.md): waits that begin together on all hosts. One host's old waits are now checked together on purpose |
| `the_checks_for_a_wait_get_rarer…` | The last two checks come 340 ms earlier, at the host's phase | Yes. The times are exact, and their number is the same |
| The simulator's judge of what servers are told | It accepted "is moving to another host" from any server | **No, so it now accepts that only from the store with standbys** |
| The simulator's `Reasons` | A call to that store may fail while it runs nowhere or is claimed, and for a second after | The same for other servers and seeds. A needless claim excuses itself in a storm, but not while all hosts are well, when any `failure` counts |
| The simulator's `Rest` | That store's processes need not be ready | Yes. A new rule demands that one serves and the others stand by |
| `a_store_that_fails_over_breaks_no_promise` | Standbys followed in two of three of its seeds. Now they follow only in 500 further ones | It hides no broken promise: all 600 seeds of the earlier form pass at `2a870394`. **But it followed a failure:** with amnesia, 16 seeds of 200 had a claim answered by a takeover, and over 20 must. More seeds under the same floor halved the share. **The tenth is restored,** but for that one path with amnesia, which still needs 21 seeds of 400 |
| `a_replica_that_lags_misleads_no_standby` | Outlines from before the fence get through, and it runs twice, once with the source's pages lost from the start | Yes. The outline that counts still comes only from the replica that lags |
| `restored_commits`, in the stories of backups | It counts the records that are not aborted, in place of subtracting a count | Yes |
| `a_short_chaos_keeps_every_promise` | It passes `--standbys 0`, since the default is now two | Yes. Moves are drawn after all other faults, and none without standbys |
| The lab's checker and the audit's rules | For a service with standbys, a fault on any candidate excuses a wait. A cell may go unread, and must not answer, only once all its candidates are removed | The same without standbys. With them, a fault on an idle standby excuses more than it could cause, since a history does not say where the service ran |
| `wait_ready`, `is_quiet` and the audit's `await_services` | They do not wait for a standby's server | Yes. Every other server is still awaited |
| The tests of upgrades and old logs | They relabel logs as format 9 in place of 8, and open recorded logs of format 9 too | Yes. Recorded logs of format 8 are still opened |
| The demo, the gate's generation, the alerts' runbook, a sample claim | One more kill and tick, one more assertion, the page's new name, and another flag in place of a removed one | Yes |
| Literals of `Begin` and `Call`, and `Service.java` | Default fields, `host: Some(..)`, and formatting | Yes. No test's call to a host became a call by name |
| The store's `restarted` | After a log of odd length it came back as a standby, with previews | **No.** Those crashes no longer met a cold start. **Now both run,** and must have the same contents |
| Two stories of claims | They wait for the claim, since a planned move imports first | Yes. `a_claim_needs_a_fresh_answer…` also asserts what the claim waits for |
| `Host::leftovers` | A standby's waiting `Attach` does not count | Yes. It waits by design, and forces and scans still count |
| The simulator's stale reads | A handler on a store's former copy may read stale values | Yes, as on an old copy of a host. Its work must not commit, and its owner must not see it |
| The audit's `runs_agree` | After a revert, a later run of an owner that only read may hear `failure` | **Looser, after a failure,** but the former rule demanded more than the guarantees ever did. Writers, other reasons and the reverse order are judged as before, and a test shows each |
| The gateway's test clients, Java's rig, the detector's tests | They send a header that is now required, take options, and follow the detector to its crate | Yes. No assertion changed |
| The audit's new scenarios of failover | While they were written, failures led to 30% of the load, fixed rounds, no load during the last resort, and a pause between tries. A second check judged these from [their journal](audit-of-failover.md) | For data, yes. **Not for time:** deadlines failed at the full load on a crowded machine, and no scenario now plays that. Nor is a named service's last resort played under load |
| The simulator's `Reasons`, in fleets of over 48 | It [sees relayed fences](bugs/judge-missed-relayed-fences.md), and so has the excuse of smaller fleets | **Changed after a failure,** by the writer of this table. Nobody else has checked it yet |
| The lab's `StrandedLock` | A reply counts as held for a nested call if it comes up to 200 ms before that call's, in place of 1 ms | **Looser, after a failure,** with reason: the nested reply may need one more proof, and the promises allow round trips of 200 ms. The failures needed 12 ms. A true stranded wait that ends in that window is now missed. One of [the three reports](one-force-on-vms.md) could not be checked again |

## Checks that were restored, since `f5844a5e`
An independent check listed the tests that had been loosened or could not fail. These are the replacements. [Another check](#an-independent-check-of-the-changes-since-f5844a5e) has read them.

| check | what it demands now | what it still lets pass |
| --- | --- | --- |
| The lab's `StrandedLock` | An answer that needs several locks may wait only while one of them has a living holder or a fault. That covers calls with nested calls, which were never judged. A history notes handlers' sleeps for it | Two unanswered calls with nested calls excuse each other at a cell that both want, since either may hold it |
| Its tests | Three stories passed a wait of 7 s that nothing explained. They now give the nested call a holder to wait for, and such a wait fails without one | |
| The power loss at full load | 5 s, in the simulator. Four seeds take 1.0 to 2.0 s | On real processes that load still has no time limit |
| The two tests of [a false word](bugs/false-word-loses-commits.md) | They are expected failures again. No test demands the loss any more | |
| Cycles in a rush | A milder rush must have a quarter of its cycles broken in time. A new expected failure shows that [most are never broken](bugs/cycles-in-a-rush.md) in the harder ones | The three older expected failures have no bound. Two can keep none, and the third was not measured |
| A busy ward across the ends of segments | Three expected failures, each for one reason, and each with a bound. All 128 cases run, which showed [a new wait](bugs/force-waits-for-one-slow-disk.md) | |
| Late proofs | None in the simulator's healthy fleet, and at most 20 in the audit's 400 transactions | The SDK's tests of costs still measure again after one |
| Tests that a machine cannot run | `scripts/test` ends with a `NOT RUN` line for each | They fail no run |
| The fuzzers' cluster | It must reach a fence that a takeover answers | Only 4 seeds of 200 get there, so it may try 600 in place of ten |
| Audit: the blackout with the defaults | Its known issue names the times and the words | |
| Audit: `deadlines_are_kept` | Faults excuse missing votes only if they left no whole second | |
| Audit: residents' interrupted commits | `unasked_outcomes_come_in_5_s` times them by those who wait for their cells | One that nobody waits 5 s for |
| Audit: handlers' mixes, reused ids, a reader's two answers | Each is reported, and counts against its promises | They come by chance, so they fail no run |
| Audit: the promises | One is "unproved" if its runs lacked what it is about | Some have no scenario |
| Audit: restarts, and six replicas | `a_restart_waits_for_nobody` has the defaults again, and `six_lose_two_disks_with_no_operator` gives no word. Both are known issues | |
| Audit: failover | Two more scenarios run the full load. Each has passed once, alone on three cores. Before that the first ran out of time there, beside a build and an older scenario, which did too | The others keep 30%, and the last resort runs with none, since it may lose commits |
| Audit: backups | Half of the restores of one service must really happen | |

Not restored: the excuse for a fault on an idle standby, in the audit and the lab, since a history does not say where a service ran. Nor were the simulator's excuses for a closed birth host, for a store that is being claimed and for a reused id,
or its bounds on a disk's size and on the time to rest.

## The longer wait for a sixth replica, and admission
A rebooted group of six now [waits a second for its last replica](bugs/three-bad-disks-across-reboots.md#with-six-replicas), which is 850 ms longer. It cannot wait only where a loss is possible: in these tests five rebooted replicas and a silent one look just as they do when that one has the last copy of a commit.

| test | change | why |
| --- | --- | --- |
| `six_replicas_open_after_a_power_loss_with_any_host_down_and_any_two_bad_disks` | 500 ms became 1,350 | It pinned the old wait. The slack beyond the wait is the same |
| `nobody_waits_two_seconds_for_a_dead_host_whose_guardians_answer`, `the_guardians_of_a_dead_witness_show_a_host_its_loss` | Their `restore_without` lets 1,850 ms pass, not 1,000 | The same. That is still less than the 2 s which the first rules out |
| `all_that_does_not_need_the_dead_host_commits_within_three_seconds_of_a_blackouts_end` | None in the end | It failed with a wait of 1.5 s, and was wrongly eased to 4 s. With the wait of one second it passes at its old limit, which is back |
| `a_crowd_waits_only_if_calls_are_slow_with_many_under_way_and_not_for_locks`, `calls_that_stay_slow_while_a_crowd_is_held_back_become_usual_only_after_ten_seconds` | Their delayed returns also leave out the server's time | They play a lack of processors, and a host that is short of those does so. The assertions are the same |
| `a_slow_server_holds_nobody_back_until_it_has_a_long_queue`, now `a_slow_server_or_a_far_one_holds_nobody_back` | Its last assertion is reversed | It demanded that one slow server holds back all of a host's owners, which is [the bug](bugs/slow-service-holds-back-all-owners.md) |

The two new tests of slow networks in `dev/sim/tests/load.rs` were first written with tighter bounds, and failed those: owners waited 193 ms where 100 were allowed, and 1.3 s two seconds after a stall. They allow 500 ms, and look from five seconds after it.

The first of them, `a_slow_and_uneven_network_holds_nobody_back`, later failed its 500 ms too. It is now an expected failure of [an open bug](bugs/uneven-network-holds-back-owners.md), with the same seed and bound.

## Java's test of finished votes
`logKeepsVoteOnlyUntilItsBranchIsCommitted` [ran out of time](bugs/java-vote-test-ran-out-of-time.md) beside a load. It now has a bound in votes, in place of seconds. A second reader found it as strict: it demands the same 50 records, by the first checkpoint that is due.

## Tests that two fixes outdated
- A limit of 0 is [now refused](bugs/limit-of-zero-stops-the-host.md), and three tests had used `connection.requests = 0`. They are `a_good_token_that_finds_no_room_gets_503_and_not_403`, and `a_rejection_that_cannot_be_confirmed_is_not_passed_on` in Rust and in Python. Each now has a limit of 1, which a hung call uses up. Their assertions are the same.
- `servers_that_do_not_vote_cost_no_force` demanded [a bug](bugs/one-phase-server-hears-aborted-for-a-commit.md). It is renamed, and now demands exactly one force for a `Standard` or `Delayed` server on another host. Its other counts are the same.

## An independent check of the changes since `f5844a5e`
It read the changes to existing tests, judges and audit rules in `dev/`, `crates/core/tests`, the replay tests, the SDK's tests of costs, `scripts/test` and `.config`, at `e50dfd9a`. It judged them by reading.
No seed was removed or replaced, and no workload was thinned. **Three times were eased, one assertion was reversed, and one judge has a new excuse.** The table above names only the last.

### Eased
| check | change | as strict? |
| --- | --- | --- |
| `all_that_does_not_need_the_dead_host_commits_within_four_seconds_of_a_blackouts_end` | 3 s became 4 s | **No.** A fault test's limit was raised to fit a fix: six replicas now [wait 1 s for the last one](bugs/three-bad-disks-across-reboots.md), in place of 150 ms. The limit grew by 150 ms more than the wait. It is still within the promised 5 s |
| `six_replicas_open_after_a_power_loss_with_any_host_down_and_any_two_bad_disks` | 500 ms became 1,500 ms | **No,** for the same reason and by the same margin. What it demands of the data is unchanged |
| `restore_without`, in the stories of comparisons | It lets 2 s pass in place of 1 s | **Not for time,** for the same reason. No assertion changed |
| `a_slow_server_or_a_far_one_holds_nobody_back` | It demanded that a long queue at a server holds owners back, and now demands that it does not. The other stories of slow calls now have the callee say that it lacks processors | **Reversed,** with [the behaviour](bugs/slow-service-holds-back-all-owners.md). These stories no longer demand any relief for an overloaded server |
| The lab's `StrandedLock` | It judges waits of nested calls, which it skipped. A waiter's own locks no longer excuse it | Stricter, with one new allowance: the 5 s grow by the sum of a handler's sleeps, also of parallel ones and of those that never ran, since the first lock never came. That is looser only for a call that sleeps and has no nested call |

### As strict, or stricter
| check | verdict |
| --- | --- |
| The tests of `StrandedLock` | Stricter. The three stories that got a holder are cases that must pass. Each case that had to fail still must, and new ones pin the limit to a millisecond |
| The two tests of a false word | The half with members that were off is unchanged. The half that demanded the loss is now an expected failure with its own message, and still checks the earlier commit |
| A busy ward across the ends of segments | Stricter: the same 128 cases and limits, and now bounds that fail in other words than the expected ones |
| Cycles in a rush | The same eight seeds, loads and 3 s. The new passing test asks for only 5 cycles of 20, so it guards against a collapse and does not show the promise |
| The power loss at full load, and late proofs | New, in the simulator. The replay test gained only a comment, and the SDK's tests of costs are unchanged. The new test of the power loss counts an unknown outcome as in time |
| Guardians on two branches, cleaning between crashes, a pool's holders, the fuzzer of waits | Only rearranged, or adapted to a new type with the same limit |
| The fuzzers' cluster | A new test. One hit in 600 seeds passes it |
| The simulator's seeds | Five were added to those that once failed. The new bit for vetoes leaves the others' draws as they were |
| `scripts/test` and nextest's settings | As strict. Only the new tests of races get four threads. `NOT RUN` lines come from the main run of the packages `amalgam-cli` and `amalgam-daemon`, which have all seven Rust tests that say `skipped:`. Skips in Python and Java are not listed |
| Audit: the blackout with the defaults | Stricter: it accepted any words from three rules |
| Audit: `deadlines_are_kept` | Stricter: any fault used to excuse missing votes |
| Audit: residents' commits, backups, late proofs, "unproved" | New demands. An unproved promise fails no run |
| Audit: handlers' mixes, reused ids, a reader's two answers | As strict for a run, since the same conditions excuse them, and stricter for the promises. Their unit tests now also demand that each is reported |
| Audit: restarts, six replicas, failover | Each earlier scenario stays, beside the new ones. The restart without the coordinator log is now `a_restart_in_plain_two_phase_commit_waits_for_nobody`, and its former name is an expected failure |
| Audit: `outcome` with a dead birth host | It expects `aborted_or_read_only` in place of `aborted`, which follows the command's new word |
| Audit: the gateway's client | It counts the new error `unchanged` as a failure, numbers its requests, and confirms after a checkpoint that left no heir. No rule changed, but no audited client now sends requests without numbers |

### What the eased checks stand for, on real processes
- **The blackout:** with 12 hosts, six replicas and no load, every living host committed 1.6 to 2.1 s after its start, in three power losses that left one or two hosts down.
- **The slow server:** a Python store was offered three times what it can serve, for 12 s. It committed 1,119 of about 3,600, against 172 with the daemon and SDK of `f5844a5e`, and was back to normal within 2 s. That is one run of each.

The blackout's limit of 3 s was put back after that check. The other two now allow exactly the 850 ms that the wait grew.

Other independent checks read the changed tests of Java, PostgreSQL, the SDKs and the operator's commands. They found three weaker:
- `conforms`, in the proxy's tests, had gained a commit that hid a bug. Its workload is back.
- Java's test of old rows no longer covered an earlier run's. A second test now does.
- `run_script`, in the shell's tests, had come to pass `--host 0` always. It covers `--socket` alone again.

## A second reading, at `833244e9`
By a reader who wrote none of these changes. The tests were read against `f5844a5e`, and not run. The removal's steps were played on real daemons, without the forgery.

| test | as strict? | why |
| --- | --- | --- |
| `nor_does_one_that_new_connections_reach_again` | In what it asserts, yes. In what it plays, no | It waited for a new session at the former primary. One at the standby now does too, so it no longer proves that the former primary was tried. The old wait pinned what the check of timelines now forbids, so the change is justified. The old connection still comes back late, and `a_former_primary_that_starts_again_gets_no_commit_and_stops_none` covers the refusal |
| `no_client_gets_the_settings_of_another` | Yes | It demanded that a client lose its own block's `SET`, which PostgreSQL keeps. A third client now makes it, and `other` must still not get it, which is what the name says |
| `six_replicas_open_after_a_power_loss…` | For data, yes. For time, no | 500 ms became 1,350, which is just the 850 by which the wait grew. The system is slower here, as the recorded cost of a fix for lost data. The cases and the check of all 100 records are the same |
| `restore_without`, for two stories | For outcomes, yes. For time, no | 1,000 ms became 1,850, by the same 850. A wait of two seconds still fails it |
| `a_host_that_missed_the_removal_of_two_of_its_guardians…` (unchanged) | **No: its assertion can no longer see the fault** | It still sends the forgery, but judges by `fleet show`. That ignores the rosters of a host that lacks decrees, and no longer gives host 6 those that only the directory has. At `f5844a5e`, `show` gave host 6 its `cluster.changes` and printed its rosters. Now it gives none, and prints epoch 0 for every group, whatever host 6 believes. The test should get the seal to host 6, and demand the true epoch. `what_removed_keys_have_told_a_stale_host_costs_no_log_its_replicas` still covers the spreading. The account under "Tests" in `bugs/several-removed-keys.md` is out of date |
| `a_slow_and_uneven_network_holds_nobody_back` | **No** | It passed, and is now an expected failure with no upper bound, so any delay passes, even work that never ends. Seed and bound are unchanged, the test is new since `f5844a5e`, and the bug is recorded as open. It was not bisected, so it may hide a regression |
| `…within_three_seconds_of_a_blackouts_end` | Yes | It is again as at `f5844a5e` |
| `a_deferred_trigger_runs_under_the_settings_of_its_own_commit` | Stricter | It also asserts that unset settings are null |
| `the_old_key_makes_no_good_certificate_while_a_host_is_down` | Yes | Four lines moved into a function |
| `a_call_cannot_write_a_key_that_another_has_changed_since_it_read_it` (`c70f80fc`) | **No** | Four of its twelve cases, `size` or `scan` before `add` or `append`, now demand no veto. That follows a narrower rule, which the manual states. The veto is new since `f5844a5e`, and those writes overwrite nothing |

### Mended after that reading
`a_host_that_missed_the_removal_of_two_of_its_guardians…` plays the same faults and the same forgery as before. It then passes the directory's decrees to host 6 as gossip, and waits until the host has stored them all, so that `fleet show` takes its rosters. As at `f5844a5e`, host 6 gets the seals with no restart and no true host in reach, and no group may show epoch 9. The test now also demands that host 6 answers, and that log 0 has its true epoch and members. With `forget_refuted` made to forget nothing, it fails with "it has believed the removed keys". No second reader has checked this change yet.

### The arguments that no fix is possible
None of the four shows that. Each names a cost, and a fix is to be kept even if it costs speed or availability. They should be listed as open with a fix left to try.

| bug | verdict |
| --- | --- |
| `handler-on-a-stale-machine-sees-a-mix` | It rightly shows that the machine cannot tell by itself. But it names a fix, a proof before each handler, and declines it untried for a round trip. A snapshot can fall after that proof, so replies to a running handler would need one too |
| `former-host-shows-a-handler-old-values` | The weakest. A proof that is asked for after the call has arrived would do, and only services with standbys would pay. The objection to a lease is sound |
| `lost-lock-hides-an-earlier-commit` | It says itself that a confirmation before every reply would close it. That is the dearest of these fixes, but it was neither built nor measured |
| `erased-force-beside-an-unreadable-mirror` | The strongest: part is fixed, and one disk truly cannot tell the two cases apart. But that shows only that safety costs availability when three hosts are in doubt at once. It does not rule out that a doubtful log asks its group before it votes, which costs little when the others are sound |

A second reader has since found the test of two removed keys stricter than at `f5844a5e`: it plays the same faults, and also demands the true roster.

## The expected failure for a cycle through a Blob
Both members of `expectedToFailCycleThroughLargeObjectIsBroken` had a timeout of 10 s. In one full run the Blob's waiter timed out first, and got the driver's I/O error, which is another sign of [the same open bug](bugs/java-wait-in-a-large-object-is-not-seen.md).
**Changed after that failure:** the Blob's waiter has 60 s, so the other always times out first. The cycle must still be broken within the same 10 s.
A second reader found it as strict, and so [the tests that two fixes outdated](#tests-that-two-fixes-outdated). No test now shows the I/O error.

## More checks that were restored
| check | what it demands now | what it still lets pass |
| --- | --- | --- |
| The simulator's `Reasons`: fences | A birth host that is only closed excuses no `failure` again. It must be ill, or its group without a majority | A fence at any troubled group excuses every `failure` that names the fencing host, for a second longer |
| The same, through a relay | Unchanged, and read by somebody who did not write it. It notes only a host's own fences, and a relay's trouble excuses nothing. 20 seeds of 50 hosts pass | The same as in smaller fleets |
| The same, for a store with standbys | A claim, or a time in which nobody serves, excuses a `failure` only if it follows the operator's order or trouble among the store's hosts. Other claims count as `sim_needless_claims` | A needless claim that fails nobody, as in 1 seed of 300. Trouble on an idle standby. Claims and gaps that follow each other without a break, if the first had a cause |
| A committed write is not undone, after a revert | The first end that its server hears after the write must be the commit. Each later abort needs a call, since that commit, which is not the committed life's. A unit test pins that | The reverted machine and the store with standbys, as before. The other judges still cover their writes |
| The stall of six replicas between two branches | The judge must itself have seen two entries sent for one place. The excuse ends once three other guardians lie on one branch, laggards included. `amalgam sim` says how many seeds stalled, and `six_replicas_open_by_themselves_beside_a_rollback_and_an_old_disk` is an expected failure | The stall fails no seed. No campaign has reported one yet, so only a unit test covers the new rule. The excuse for a reboot beside two dead hosts is unchanged |
| The end of cleaning | A full run ends only after a whole pause between saves with no cleaning, and then judges the disks' sizes again. A host whose logs get no entry may clean in three such pauses at most. Seed 1099521673000 was followed to its end, on today's course: it cleans in two more pauses, and then rests within the bound | The raised bounds on size and on the time to rest stay. The larger size counts watermarks and news, which are live. Runs with a ruined group are left out |
| The seeds that once failed | A script looked for a living test in each of the 46 bug files that name the simulator or a seed as finder. One bug of a host had none, and now has a story. The veto's bug has stories, and its second seed joins the list | Most seeds no longer play their bugs. Three faults of judges name no living test. The older table of bugs was not matched, and the script found 56 seeds in no journal file |
| The lab: a fault on a standby | It excuses a wait only after a move, a fault on the service's first host, or a loss of that host's majority | Every standby counts from then on |
| The audit: the same | A service counts as being where it began or was last moved to, while faults strike only one other host. That places 0, 12 and 15% of its calls in three recorded runs, whose counts of findings stay the same | All other times, and runs with fleet changes or restores |
| The SDK's costs | `most_commits_have_no_late_proof`: fewer than half of 400, in both styles. One run had 20 and 11 | The costs are still measured again after a late proof |
| Admission's rate is back in 3 s | Restored. The rate now grows by 35% in each round, not by 25% | |
| The models | `ballots` is back, and [`forgetting` is new](commit-model.md#what-other-models-cover) | |
| Six replicas on real processes | Kills of every kind, an old disk, a silent host and an old copy also run on six | Most of the daemon's and the SDK's tests, and the audit's default, keep four |

The first form of the judge of cleaning failed seven seeds. In the three that were sampled the hosts were not yet idle, so it counts only pauses in which a host's logs got no entry.

## The changes since `1b8ef2bc`
Independent checks read these, and ran none.

| tests | verdict |
| --- | --- |
| The core's, the log's and the daemon's, up to `f401f7f5` | None is laxer. The expected failure of a change on a silent host was replaced by three tests, which leave the bids that a real command leaves. One of them holds only with protocol 11 |
| Java's | None asserts less. The test of an earlier run's receipt no longer covers one that no log knows, which is now refused |
| `a_relay_that_is_killed_repeats_whole_events_with_the_same_ids` | As strict |
| The store's overlaps | Three cases that had to commit now use a nested call, since parallel ones are vetoed there |
| `conforms`, in the proxy's tests | **Less strict.** Its unjoined writes had moved to another process, which hid [a bug](bugs/one-abort-refuses-a-programs-other-writes.md). They are back in the same one, but wait 11 s |
| Those of the [proved ids](proved-ids-and-rechecks.md) | One fault test was weakened, and four stories lost their point. All are back as they were |

### The arguments that no fix is possible, read again
| bug | verdict |
| --- | --- |
| `three-bad-disks-across-reboots`, `epoch-revived-without-a-census`, `old-disks-undo-a-move` | They hold for restored block images. **Restored files** have another ctime and mostly another inode, which a start could notice |
| `cloned-machine-beside-a-bad-disk` | It holds beside an old disk. **An empty disk** could wait for all three others |
| `set-back-with-an-odd-number-of-replicas` | It holds if both machines were frozen. A peer that was only cut off could see that the other's boot clock has lost time |
| `stale-host-believes-removed-keys` | It holds for wrong answers. **The stop and the lost replicas** could wait for a signed decree |
| `full-network-makes-a-host-count-as-down` | It holds for queued packets. The kernel of a starved daemon still acknowledges bytes |
| `java-enlisted-resource-is-not-watched` | It holds for an unknown resource. **The two known drivers** could write a receipt |
| `java-restored-table-is-served` | It holds for a refilled table. **A table that is made anew** can be noticed, as the adapter does |
| `postgres-write-long-after-an-abort` | The proxy cannot tell the writes apart. But **refusing unjoined writes by default** would end it, so it is a choice |
| `callee-without-middleware-keeps-its-work`, `postgres-refilled-table-goes-unnoticed`, `postgres-setting-that-nothing-spells` | They hold |

### Sentences of the guarantees that were corrected
They contradicted other parts of the same manual, and now promise less in words. The product did not change. More than three lost disks of six stall a log. An owner whose machine is rolled back may repeat a try of `transact`. A move of guardians gives `failure`. A full daemon may abort a waiter.

## Changed tests, from `1b8ef2bc` to `bf3bc638`
Somebody who wrote none of these changes read their diffs, and ran nothing.

| check | as strict as before? | why |
| --- | --- | --- |
| The PostgreSQL drivers' `conforms` | **Weaker** | It now sleeps 11 s before its unjoined writes, because the proxy refuses those for 10 s after an abort. `an_aborted_request_stops_no_job_of_its_program` keeps that demand as an expected failure. The load under kills is unchanged |
| The store's overlapping calls | Stricter about lost updates, **weaker** about vetoes | A parallel read and then `add` or `append` had to commit, and now must be vetoed. So `add-after-a-read-is-vetoed` is partly back, but is marked as fixed. A second read after another call's write must now commit only if that call is nested |
| The proxy's `calls_that_overlap_lose_no_update` | The same | A call that reads the row again before its write had to succeed, and now must be refused |
| The SDK's costs | **Weaker** by one record | Four exact counts at the root rose by one, since a reader's commit is now logged. That fix records its cost. No force was added. `most_commits_have_no_late_proof` is new, and lets 199 of 400 be late |
| The proxy's seeded scripts | Wider, but **not the same** | Six new statements change what the same seed draws, so the former scripts no longer run |
| The simulator: failures at a store with standbys | Stricter, but for **one new excuse** | A claim or a vacancy now needs a cause. But a new list of standbys now excuses failures for a second, even if nobody claims the store. A needless claim is only counted |
| The simulator: a committed write is not undone | Stricter, but for one corner | Every later abort needs a call of the other life. A commit that the server had heard before the write used to rule out the excuse, and is now ignored |
| The simulator: fences, the stall between two branches, the end of cleaning, a handler's view and the seeds | Stricter | Excuses are narrower, the one for old copies is gone, and a check and a seed were added. The stall still fails no seed, but has an expected failure |
| The lab and the audit: faults on standbys | Stricter | Each excuse is a part of the former one, and both have a new test |
| The models, and the daemon's fault tests | Stricter | Two models were added. Four tests keep their bodies and also run with six replicas |
| A change that reached only a silent host | Sound replacement | The old test planted a decree with no bids. `a_dropped_change_has_no_effect_even_if_a_host_turns_up_with_it` keeps its assertion. With a silent arbiter the change must now come first. The moved test asserts the same |
| Segments of format 4 | Stricter | The former case must now pass, and the expected failure has a harder one |
| Two tests in which `replace` must not guess | As strict | They delete the guardians' copies, so that it still has to guess |
| Copies that have yet to meet | As strict | The abort must come sooner, and a refusal must follow. Dropping relayed questions only keeps the hosts apart |
| A hung process fails over | Stricter | The standby must attach within 22 s, and still serve at 60 s |
| Two stories of a former host | As strict | Their calls now begin before the takeover. The former order runs no handler, which a former expected failure now demands |
| A reader's outcome, by the commands and by the gateway | Stricter | They must say that it committed. No test of the crates or clients now names `aborted_or_read_only`, which a command can still say |
| A response of another run, in the proxy and in Python | Sound replacements, but narrower | The old tests made a response up. The new ones only show that a failed confirmation stops the response. Neither rolls a machine back |
| The proxy's tests of spoiled blocks and `ROLLBACK TO` | As strict | That statement now works. Other refusals take its place, and both `COMMIT` and `ROLLBACK` must still fail |
| A cycle through what a voter has prepared | As strict | Its unlocked statement now reads the table, so that it still waits |
| A store's prefix in a payload | Changed with the behaviour | It had to be refused, and now must arrive byte for byte |
| The last resort, copies of different times, the full disk, roles and the SDK's doors | Stricter | They gained assertions or cases |
| Wrong configs, upgrades, the SDK's limits, and the expected failures that became plain tests | As strict | Only line numbers, setups, names and attributes changed. Python's two converted tests keep their cases and add more |

### More arguments that no fix is possible

| bug | does it hold? | why |
| --- | --- | --- |
| `false-word-loses-commits` | Yes | The two histories look alike to all who can act. A lease from the rest of the fleet, which the file does not discuss, would bound the loss but not end it |
| `old-copies-without-a-witness` | Yes | It holds for a commit that no other host has seen. If a witness is only down, waiting would help, so that part rests on the promise to serve without it |
| `old-authority-outlasts-an-upgrade` | **Only in part** | It holds for a daemon of 0.2.0 that runs, and for a certificate that nobody knows. But the old key also stays good when every running daemon is new and knows the certificate, only because one might go back. Left to try: new daemons take only the certificates in `Trust.known`, with no decree that 0.2.0 would misread |
| `segments-of-format-4-name-no-cluster` | **Only in part** | It holds for a host alone, which is all that its test plays. But the harm was that sound peers were overwritten. An old disk holds an earlier part of the same history, and a foreign log does not. Left to try: refuse a converted log that contradicts a majority at the same term and index. A plain upgrade would pass that. Cleaning may leave nothing to compare |
| `shared-helper-writes-after-an-abort` | **No** | It weighs only freeing the locks and keeping them. Left to try, for a daemon thread that outlasts its 10 s: end the server and recover it, as after a crash. That costs availability and volatile data, and gives no wrong answer. The argument does hold for a worker that no handler has started |
| `parallel-tasks-race-between-their-calls` | **No** | A daemon or a store cannot tell the tasks apart, but Python's SDK knows which task or thread calls. Left to try: send that as one more ancestor of the call, as for handlers. Futures that share one task would stay alike. For scans and rules across two keys, the file gives no argument and no attempt |

### Not read
- The test of admission's rate, which its author reports as still demanding 4 s in place of 3 s.
- The changed tests of Java, the log, the guard, the fuzzer and the mock daemons, and all others that the first table does not name, including some former expected failures.
- The second of the proxy's seeded scripts, and the script that matched seeds with tests. No reported count of runs was checked.
- The product's code, except the rotation of certificates. So the fixes that are left to try are ideas, and none was built.

## The audit's excuses, after `453e84da`
| rule | change | as strict? |
| --- | --- | --- |
| A reverted reader's two answers | The excuse is gone, since [the bug](bugs/reverted-reader-hears-two-answers.md) is fixed | Stricter |
| `no_handler_sees_a_mix` | Only a rollback excuses a mix. An old copy or a paused host no longer does | Stricter |
| `outcomes_are_remembered` | An abort or a reader may be called unknown, if a `refound` of its birth host's log succeeded after it began. A commit that wrote must stay committed, and a missing answer still fails | **Laxer in that one case.** The old rule demanded "aborted", which is [a wrong answer](bugs/lost-commit-is-called-aborted.md) for a lost commit, and the log cannot tell the two apart |
| `cycles_are_broken` | A nested call waits only from the earliest time at which its handlers' planned sleeps can have ended | It counted those sleeps as waiting, and so once failed `tower_hears_late` falsely. The limit is the same, and a test pins it to 10 ms |
| `postgres_successor_on_an_old_database` | It lets its load end before it rests for 2 s | The same demands. It had assumed that nothing is left prepared by then |

With the old rule, `last_resort` had 4,521 findings. The driver took "unknown" for silence, and asked again until its 30 s were used up. With the new rule the same seed passes, so nothing else was hidden among them.

**Six replicas.** The last resort, replacements, and adding and removing hosts now also run among six, and passed once each. Power losses, bad disks, rollbacks, old copies and failover already did.
No test of Python or Java, and no scenario with PostgreSQL or `reopen`, has six.

**Still not restored.** A fault on an idle standby still excuses most failures, since the audit's Rust services do not say where they ran. The 39 rows that name a seed in the table of earlier bugs are still not matched with tests.
On real processes the power loss at full load [still has no time limit](promise-checks.md#why-some-scenarios-fail-now-and-then-at-453e84da) beyond the checker's.

## A second reading of the changes since `453e84da`
By the author of the audit's changes above, who wrote none of these. It covers every hunk up to `540c8c0e` that alters a line of an existing test or judge. Nothing was run.
No seed was removed, and no limit or load of a test that passed at `453e84da` was eased.

| test | as strict? | why |
| --- | --- | --- |
| Java's `closeWaitsForThePoolsOwnCommit` | **Only in runs of under 3 s** | It is new, failed once beside a load, and then demanded only that `close` waited. After this reading it again demands that nothing is prepared, unless a vote had time to be late. The failure was not traced |
| The proxy's `a_requests_second_commit_does_not_commit_by_itself` and `a_request_that_outlasts_its_abort_commits_nothing_by_itself` | Sound, but narrower | Their request had already responded. A write after that now commits, as the guarantees say. A new case with `ROLLBACK` was later reversed, and is [an open bug](bugs/postgres-write-after-a-failed-join.md) |
| `an_aborted_request_stops_no_job_of_its_program` | Yes, in its old case | A new case, of a slow owner on the proxy's host, was later reversed, and now demands a refusal |
| Java's `databaseIsRefusedWhileItsDumpIsLoaded` | Sound, but narrower | Its loader was a plain bulk writer. A pool that starts before the load has reached `amalgam_branches` is no longer covered |
| Another cluster's segments of format 4 | Sound, and stricter about the harm | The daemon must refuse, and all commits survive. `log verify` still takes them |
| An added host with an empty disk; `add` after a guardian's restart; the last resort beside replaced hosts; a spared certificate before an upgrade is final | Sound replacements | Each had demanded a bug or its workaround. The first two keep their assertions for a harder fault, and the last still checks that 0.2.0 locks nobody out |
| `a_log_that_has_forgotten_a_run_is_not_taken_to_lack_it` | Yes, in what it is named for | Its bound on the list of runs is gone [with the limit](bugs/loss-is-forgotten-after-16-restarts.md), so nothing bounds that list |
| Java's waits for a suspended transaction and for `ALTER TABLE` | Yes | Their timeouts had grown to 20 s, and are back at 4 and 8 |
| The expected failure of a deferred constraint | Yes | For a while an early commit would have satisfied it. That is mended |
| Liars of many users; removed keys; a dead group beside a store; Java's enlisted cycle; Python's daemon threads and parallel tasks | Stricter | The old case must now pass, and a harder one is the expected failure |
| Rotten labels; an uneven network; paused hosts; a slow shutdown; guardians on two branches; a restart in an upgrade; Java's unforeseen search | Stricter | They were expected failures, and keep their cases or have more |
| Admission's rate | Stricter | It must be back in 3 s again |
| The conformance case `payloads_arrive_byte_for_byte` | Yes | Only the new driver for the shell skips it |
| All others | Yes | They gained cases or fields, or share a function |

### The new arguments that no fix is possible
| bug | does it hold? | why |
| --- | --- | --- |
| `three-bad-disks-across-reboots` for restored files, and the two that refer to it | **Only in part** | Three copied directories do look like three restored ones. But that is no ordinary fault, and groups already wait for `vouch` after far commoner ones. To wait here too would close it, so this is a choice of time over data |
| `postgres-unset-setting-reads-as-empty`, `java-pool-cannot-read-functions-in-c`, `java-hidden-search-takes-anothers-place` | **No, and they do not claim it** | Each names a fix for a wrong answer, and rejects it unbuilt, for its cost |
| `postgres-write-after-a-failed-join` | For the proxy's view, yes | Refusing unjoined writes by default would still end it |
| `decision-waits-behind-a-servers-records` | **Only in part** | It shows that no limit on bytes is enough. It does not say why a decision cannot pass records that are still queued |
| `knots-on-starved-hosts`, `slow-hosts-delay-their-cycles` | Only in the limit | Some knot and some delay must be late. That does not cover their tests' sizes, or delays of 0.6 to 1.5 s |
| `parallel-tasks-race-between-their-calls` | For futures of one task, yes | It has no argument for PostgreSQL, where nothing is checked |
| `power-loss-erases-a-readers-commit`, `rollback-repeats-an-id`, `lost-lock-hides-an-earlier-commit`, `one-dead-group-closes-all-stores` | **Only for this design** | A force or a round trip more would end each. The middle two were built, and failed fault tests |
| `late-locks-after-a-blackout-of-six`, `wide-fleet-jams-on-slow-machines`, `herd-jams-a-narrow-network` | For their tests' loads, yes | Those exceed the capacity. They do not cover a real run in which 100 newer transactions passed each late one, nor the 400 hosts |
| `dead-ward-and-dead-guardian` | After the second death, yes | Lending the seat before it was not built |
| `unreported-wait-hides-a-cycle` | Yes, against calling it a deadlock | Java ends such guessed cycles as `conflict`, which would at least end the hang |
| `cloned-machine-beside-a-bad-disk`, `set-back-with-an-odd-number-of-replicas` | Yes | Both answer the earlier objections: an old disk loses the same commit, and a resumed image loses the same time |
| `two-empty-disks-of-six-wait`, `stale-host-believes-removed-keys`, `old-authority-outlasts-an-upgrade`, `calls-through-an-old-daemon-are-not-ordered`, `shared-helper-writes-after-an-abort`, `middleware-swallows-an-error`, `one-abort-refuses-a-programs-other-writes`, `postgres-orm-read-after-commit-is-refused`, `postgres-deferred-wait-times-out`, `postgres-doubt-holds-up-a-snapshot`, `postgres-unlocked-read-sees-half-a-commit`, `java-enlisted-resource-is-not-watched`, `java-restored-table-is-served`, `java-outside-migration-is-taken-for-a-restore` | Yes | Each gives two histories that need different answers |

`java-postgres-transactions-take-turns` names a fix that was not tried. `postgres-rows-thrash` has no expected failure.

## Checks that became weaker, up to `d61fbf6d` and just after
All have had a second reader.

| check | what became of it |
| --- | --- |
| [One case of the full network](bugs/small-fleet-recovers-slowly-from-a-full-network.md) became an expected failure | **It still is one.** Other seeds show a regression since 0.2.0 |
| From `bac8bf6c` on, a test demanded that an unjoined write succeeds 10 s after its request's own `ROLLBACK` and abort | Mended. That is [an open bug](bugs/postgres-write-after-a-failed-join.md), and now has an expected failure |
| With an undone fix went the check that a store opens whole once a group that called it is back | Restored, as `after_a_power_loss_a_store_opens_whole_once_every_group_is_back` |
| [Four seeds](bugs/seeds-that-fail.md) that had passed became expected failures | Restored: they must pass again. Two do so by a fix of the system, and **two by changes to their judges**, which are read below |
| The new `a_standby_that_follows_waits_for_the_link_of_its_slowest_guardian` was left out of the run with a patience of 250 ms | Restored. It runs with both |

## A second reading of the changes since `540c8c0e`
By somebody who wrote none of them. It covers every hunk up to `d96a92bf` that alters a line of an existing test, judge or list of seeds. Nothing was run, so the traces of seeds are their authors'.
No seed was removed, and two were added to those that once failed.

### Two judges of the simulator
Both were changed after a seed had failed. Neither can hide a lost commit, a wrong answer or a late decision, whose judges are as they were.

| judge | was it wrong? | as strict? |
| --- | --- | --- |
| `has_fenced_in_vain`, for [seed 1861](bugs/seeds-that-fail.md) | Yes. It took a group for well while its leader's appends, and the fences sent to it, were being dropped. The promise is only that no abort says `failure` without a fault | **A little looser than that seed needs.** One dropped message is enough: an append to a single guardian, although the leader keeps its majority, or a fence from some other host. A store that then stayed closed without need would go unseen. But the abort must be a `failure` that names the fencing host, of a transaction that began at most a second after both the drop and the fence |
| `Rest`, for [seed 1099511628681](bugs/judge-undercounts-long-numbers.md) | Yes. It counted two bytes for numbers that take up to six | **Its limit is higher on a disk with a quota**, by three times what it had left out. The rule is still three times what is live and 16 segments, so a log that keeps growing is still caught. The quotas and all other disks' limits are the same. Those disks meet the old count, so what tips this one over is its spare files, and a new test demands that they go once there is room. Seed 2077 failed in the same words, was not traced, and is not among those that once failed |

### Tests
| test | as strict? | why |
| --- | --- | --- |
| `after_a_power_loss_a_store_opens_without_a_group_that_never_called_it`, `a_store_opens_without_its_birth_group_after_hosts_have_stopped_seconds_apart` | **No: the system does less** | They are expected failures, with the same steps, since [their](bugs/one-dead-group-closes-all-stores.md) [fixes](bugs/slow-shutdown-leaves-a-store-closed.md) were undone. `a_host_begins_nothing_from_when_its_majority_stops…` went with the second fix, whose rule it tested |
| `a_birth_host_that_can_poll_a_majority_but_not_force_makes_way`, and the new `a_ward_that_cannot_force…` | **No: the system does less** | They were right, and are expected failures since [their fix was undone](bugs/leader-that-cannot-force-keeps-the-lead.md). Each stops at its first case that fails, and any notice but the end satisfies the first. The second's cases of slow disks must still pass, in a test of their own |
| `small_fleets_and_those_without_guardians_recover_from_a_full_network` | **No: the system does less** | It was right, and one of its four cases is the expected failure above. Loads, seeds and limits are the same, and a late decision still fails that case |
| The proxy's `a_request_that_outlasts_its_abort_commits_nothing_by_itself` | Sound, but **narrower** | Its `ROLLBACK` case demanded a bug. Now only an expected failure shows that a request which has rolled back does not stop its program's writes for good |
| PostgreSQL's `futures_whose_reads_of_a_row_overlap_lose_no_update`, which is new | **No: the system does less** | It became an expected failure when its rule was undone. That rule vetoed one task that wrote twice, which a test now forbids. Its case of an insert, an update and a delete after two reads is gone |
| Java's `closeWaitsForThePoolsOwnCommit` | Stricter, but for one case | It excused a prepared branch in any run of 3 s, and now only if `close` has used its 5 s. It no longer asks whether the vote had gone on by then. A `close` that waits those 5 s in vain passes this test and its new sibling |
| `a_standby_that_follows_waits_for_the_link…` | Yes | It demanded a wait for a guardian that already counted as down. Half a patience is the same 500 ms by default |
| `a_slow_disk_beside_two_dead_guardians_deposes_no_ward`, which is new | Stricter | Its disk of 600 ms has given way to two of 900 ms and 3 s |
| `a_wreck_goes_once_the_host_has_caught_up…` | Yes | Its made-up clock could outrun a real thread. The assertions are the same, and a new test has a look that hangs |
| The expected failure of a deferred constraint | Stricter | Only a `conflict` with the advice about `SET CONSTRAINTS` satisfies it |
| Two tests of the proxy's settings; Java's compiled code and hidden search | Stricter | They were expected failures, must now pass, and keep their cases or have more |
| Java's wait for a suspended transaction | Yes | The outer timeout is 600 s in place of 60. The inner limits, which are what it tests, are the same |
| Python's owner that reads by `gather`, and a library's own task; all others | Yes | They share a function, gained a field or follow a message's new words |

### The new tests
Each new expected failure names its own words, error or wrong value. Two are weaker as witnesses:
- `a_log_with_a_large_ledger_goes_on…` stops at the first of its 20 seeds that fails.
- `a_superseded_copy_stays_closed…` sees only that the service runs, and not with which data. It also asked twice, which could have raced, and now asks once.

No new test measures speed. But in the retry of `transact` a part [waits only a second for its turn](bugs/slow-parts-race-again-in-the-retry.md). So a stall of that length would fail four new tests of such retries in Python and one for PostgreSQL, as it would their older siblings.
