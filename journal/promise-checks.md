# The checks of the promises

[The saved list](../docs/promises.md) is checked from outside by somebody who wrote none of the fixes. Every run is here, the failing ones too.

```sh
sudo scripts/audit --seed 1 --earlier ./amalgam-7223469    # its last lines give a verdict for each number
```

All runs had one machine of 32 cores whose load average was mostly 40 to 200, with 4 or 8 cores for the check, and two to four clusters at a time unless a row says otherwise.
The audit wants 12 idle ones. The builds were of the profile `quick`, except that of 7223469. So findings about time are weak both ways.

## Verdicts
54 held, 21 are broken, and 13 were not checked. They rest on the long runs at 3401c10 and bde82d4, and the shorter ones up to 2c7f19c; later commits were not checked.
"Held" means only that nothing was seen. A promise with a known issue is broken, whether or not a run here met it; "seen" says that one did.

| | verdict | evidence |
| --- | --- | --- |
| P1 | **broken** | No run lost or mixed a commit, and no owner saw a mix. Known issues: [three bad disks across reboots](bug-three-bad-disks-across-reboots.md), [cloned machine beside a bad disk](bug-cloned-machine-beside-a-bad-disk.md), [handler sees a mix](bug-handler-sees-a-mix.md), [veto rests on a mix](bug-veto-rests-on-a-mix.md), [postgres deferred constraint sees a mix](bug-postgres-deferred-constraint-sees-a-mix.md) |
| P2 | **broken** | Seen: decisions of 7 s in `blackout_leaves_one_down_by_default`, [power loss with a host down](bug-power-loss-with-a-host-down.md). Also [whole group waits for the fleet](bug-whole-group-waits-for-the-fleet.md), [unannounced handover](bug-unannounced-handover.md), [overgrown log delays a vote](bug-overgrown-log-delays-a-vote.md). No other decision was late after the fixes |
| P3 | **broken** | Seen: a cycle of over 3 s among 64,000 waits in `larger_gridlock`, [knots have no limit](bug-knots-have-no-limit.md). Also [cycles in a rush](bug-cycles-in-a-rush.md), [postgres sharer behind a scan](bug-postgres-sharer-behind-a-scan.md), [postgres sharer without a key](bug-postgres-sharer-without-a-key.md). At 2c7f19c one more cycle was late, and two in PostgreSQL ended as `conflict` |
| P4 | held | none of 38,000 victims in the two long runs was false; `requests_outlive_their_calls` |
| P5 | **broken** | None of 2.1 million answers in the two long runs was stale. Known issues: those of P7 |
| P6 | held | no kill, pause, cut or restart cost an answer; `values_look_like_the_log` |
| P7 | **broken** | Held for two bad disks of every kind, also after moves and a reopening. Known issues: [three bad disks across reboots](bug-three-bad-disks-across-reboots.md), [first disks revive an ended epoch](bug-first-disks-revive-an-ended-epoch.md), [epoch revived without a census](bug-epoch-revived-without-a-census.md), [set back forgets what was not logged](bug-set-back-forgets-what-was-not-logged.md), [postgres successor on an old disk](bug-postgres-successor-on-an-old-disk.md) |
| P8 | **broken** | No run lost a commit. Known issues: those of P7, and [cloned machine beside a bad disk](bug-cloned-machine-beside-a-bad-disk.md), [postgres stranded commit is forgotten](bug-postgres-stranded-commit-is-forgotten.md) |
| P9 | not checked | only stores and PostgreSQL took part; the other styles and the shape of the tree were not tried |
| P10 | not checked | the largest cluster had 48 hosts. The documents say that the aim is missed |
| P11 | held | in every scenario |
| P12 | held | 3,600 attempts ran on after losing a lock, and none saw a mix |
| P13 | held | 3,400 rejections |
| P14 | held | 2,800 unknown outcomes, and every attempt of the audit's own driver was asked about again. The day was not waited for |
| P15 | held | `transact_under_kills`, in Python only |
| P16 | held | abandoned owners in the storms; `an_owner_forks_and_dies` |
| P17 | held | `deadlines_are_kept`. A daemon that stands still was not timed |
| P18 | held | every restart |
| P19 | **broken** | Seen: in the wait of P2; and in `larger_gridlock` and the knot's reproducer, when the daemons are short of cores |
| P20 | **broken** | Held with eight cores. With fewer, or a busy disk, `healthy_contention` turns owners away, as 7223469 did: [last tries turned away](bug-last-tries-turned-away.md) |
| P21 | **broken** | `retries_at_a_busy_key` holds. Seen: owners that waited 5 s to begin while newer ones passed, [old waiters begin last](bug-old-waiters-begin-last.md) |
| P22 | not checked | |
| P23 | held | 640 heirs |
| P24 | held | `python_under_kills` |
| P25 | held | the storms, `oddities`, and the reproducer of a wide transaction |
| P26 | held | `volatile_only`, `one_client_floods`. The report of a loss was not checked |
| P27 | held | `handlers_reject_after_nested_writes`, in both SDKs |
| P28 | held | `sizes_at_their_limits`: 150 MB in both stores, and a value on each side of the limit |
| P29 | not checked | |
| P30 | not checked | |
| P31 | not checked | |
| P32 | held | `one_client_floods` |
| P33 | held | Python owners and stores in most of the audit's own scenarios, with the exceptions of P1 to P5 |
| P34 | held | `python_under_kills`, `tower_under_kills`, `responses_are_cached_or_cut` |
| P35 | **broken** | Held through kills, roles and an old disk. Known issue: [postgres stranded commit is forgotten](bug-postgres-stranded-commit-is-forgotten.md) |
| P36 | **broken** | No read was stale, with or without locks or a second host. Known issues: the two cycles through sharers of P3 |
| P37 | held | 2,500 faults in the two long runs |
| P38 | held | `harms_*`, `two_bad_disks`, `two_restored_beside_a_silent_third`, `old_copies_wake`. A machine that was set back with its memory passed its two reproducers, but see P7 |
| P39 | **broken** | as P2. `one_disk_hangs` holds |
| P40 | held | `no_majority`, `a_power_loss_takes_two_disks`, once survivors no longer said that too few copies were left |
| P41 | **broken** | The wait and its report hold. But a start now also waits as in P2 |
| P42 | **broken** | Seen: `stopped_hosts_wait_for_nobody`, [whole group waits for the fleet](bug-whole-group-waits-for-the-fleet.md) |
| P43 | held | in effect; the round trip was not timed |
| P44 | **broken** | Held after every scenario, but two lost disks beside a reboot now need an operator's word. Known issues: those of P47, and [rot after the last save](bug-rot-after-the-last-save.md) |
| P45 | held | `old_copies_wake`, `old_copy_beside_an_empty_disk`, and the reproducers |
| P46 | held | `bits_rot_on_every_disk`, `another_clusters_files`, `last_pages_are_lost`. A failed fsync was not tried |
| P47 | **broken** | `the_log_fills_its_disks` failed until f761726, and now holds. Known issues: [no room for a checkpoint](bug-no-room-for-a-checkpoint.md), [crash loop on a full disk](bug-crash-loop-on-a-full-disk.md) |
| P48 | held | `harms_with_wrong_clocks`, and the reproducer of a frozen clock |
| P49 | held | `storm_1` to `storm_3`, and harms with three and six replicas. With three, one lost disk beside one reboot now needs an operator's word |
| P50 | held | `logs_and_memory_stop_growing`, for 50 s |
| P51 | not checked | by design each call now also waits for a poll of the guardians |
| P52 | held | `fleet_grows_and_shrinks`, `machines_are_replaced`, `guardians_move_in_a_storm`, with the exceptions of P1 to P5 |
| P53 | held | `fleet_grows_and_shrinks` |
| P54 | held | `machines_are_replaced` |
| P55 | held | the same; `debian_package`, `one_disk_hangs` |
| P56 | held | a rotation under load; a missing and a foreign certificate. An expired one was not tried |
| P57 | held | restored directories and another cluster's decrees. Two operators at once were not tried |
| P58 | held | `a_host_returns_while_its_log_is_reopened`, `restored_to_before_a_reopening` |
| P59 | held | `last_resort`, `last_resort_beside_empty_replicas` |
| P60 | held | `mistakes_are_refused`. Edge hosts were not tried |
| P61 | held | the same. A member that poses as another was not tried |
| P62 | held | `local_users_knock` |
| P63 | **broken** | The reproducers of invented waits pass. Known issue: [a called server can shield a cycle](bug-a-called-server-can-shield-a-cycle.md) |
| P64 | held | only by the reproducers of three limits, and of a store at `log_mib` |
| P65 | held | `mistakes_are_refused`. The refusal was not tried |
| P66 | held | `one_client_floods`, `strangers_pester_a_daemon`. Versions were not tried |
| P67 | held | `operators_look_on`, but not `top` |
| P68 | held | the same, and the reproducer of a log with gaps |
| P69 | held | `health_is_served`. The daemon's log was not checked |
| P70 | held | `demo`, `up`, `shell` and `down`. Neither `orders` nor the guides' code was run |
| P71 | held | every replayed scenario. The exit codes of `check` were not tried |
| P72 | held | `debian_package`: built, installed, upgraded, purged and installed again under load. No systemd ran, and no filter of system calls |
| P73 | not checked | |
| P74 | held | the last resort, rotten bits and wrong files destroyed nothing |
| P75 | **broken** | `upgrade_in_a_crash` reads the logs of 7223469 with nothing lost. But that upgrade cannot go host by host, since the peers' protocol has changed |
| P76 | **broken** | as P2. Otherwise locks were free in time, though probes on busy cores waited 5 s to begin, as in P21 |
| P77 | held | `values_look_like_the_log`, `strangers_pester_a_daemon`, and the reproducers of strangers |
| P78 | **broken** | The reproducers pass. Known issue: [several removed keys](bug-several-removed-keys.md) |
| P79 | **broken** | `bits_rot_on_every_disk` holds. Known issue: [rot after the last save](bug-rot-after-the-last-save.md) |
| P80 | held | an ignored `ROLLBACK`. A dropped statement was not tried |
| P81 | held | an old disk, and a service that is no superuser. A standby was not tried |
| P82 | held | `postgres_scans_and_absent_rows`, `postgres_plain_reads` |
| P83 | not checked | |
| P84 | not checked | |
| P85 | not checked | |
| P86 | not checked | |
| P87 | held | `debian_package`, and the reproducer of a running host. Restarts by systemd were not tried |
| P88 | not checked | |

## The new scenarios can fail
They were run on 7223469 first.

| scenario | what it found there |
| --- | --- |
| `handlers_reject_after_nested_writes` | 219 halves of a call committed |
| `requests_outlive_their_calls` | 77 false victims |
| `responses_are_cached_or_cut` | 162 stale reads, and 185 sightings of a doubled or unanswered write |
| `postgres_plain_reads`, `postgres_scans_and_absent_rows` | 15 and 178 sums that did not balance, in commits |
| `postgres_comes_back_old`, `postgres_behind_two_hosts` | lost updates, and a victim whose cycle had one member; 68 stale reads of 200 |
| `two_restored_beside_a_silent_third`, `old_copy_beside_an_empty_disk`, `last_pages_are_lost`, `last_resort_beside_empty_replicas`, `harms_at_random_9` | lost commits and stale reads |
| `restored_to_before_a_reopening`, `former_members_start_empty` | the same, but only once the restored host had no callers from other groups. Before that the first passed, and the second only ended in a crash loop |
| `two_old_disks_and_a_silent_third`, `bits_rot_on_every_disk`, `values_look_like_the_log`, `another_clusters_files`, `the_log_fills_its_disks`, `postgres_roles_and_rollbacks` | hosts or services that never worked again |
| `one_disk_hangs`, `an_owner_forks_and_dies`, `a_host_returns_while_its_log_is_reopened` | 165 late decisions; a lock that stayed; a command that ran into its timeout |
| `cycles_on_a_slow_network`, `larger_gridlock`, `strangers_pester_a_daemon` | rings that ended as `conflict`; a late cycle; 391 false `failure`s |
| `sizes_at_their_limits`, `retries_at_a_busy_key` | 150 MB did not commit in Python; 24 of 40 starved, after a first form with shorter holds had passed |

`debian_package`, `harms_at_random_4` and the other seven of `by_the_book.py` that were run there passed, so they have not been shown to fail for a bug of that commit. The other `harms_*`, `a_power_loss_*` and
`upgrade_in_a_crash` were not run there. A scenario of wide transactions passed there too, and was dropped. Of nine older scenarios, one had one false alarm, which was the new rule's mistake about a host that was yet to be added.

## Runs of the audit
| commit | seed | scenarios | what failed, and why |
| --- | --- | --- | --- |
| 103503c | 1 | 20 | `one_client_floods`: 2 false `conflict`s, before yielding was removed. `postgres_hears_late`: **the rule was wrong** to blame a vetoed checkpoint |
| dfd43f8 | 1 | 15 | **A new bug:** a lossless reopening raised the alarm of lost commits for good; since fixed. `last_pages_are_lost` had too few commits, and now runs longer |
| 2b59cab | 1 | 24 | `blackout_leaves_one_down`, `learners_outlive_replicas` and `harms_at_random_4` met the gate's new waits. The first two now run unchanged under `disks_are_never_restored`, and have twins with the defaults. `debian_package`: **the rig** had no tmpfs at `/run` |
| 3112a41 | 1 | 16 | The known issue of P2. **A new bug** in three `harms_*`: survivors said that too few copies were left, where an operator's word was enough; since fixed |
| 3401c10 | 1 | all 102 | 14; see below. 871,069 attempts, 447,051 commits and 1,312 faults, with no lost, mixed or stale value |
| 20672ae | 2 | 14 | **A new bug:** `the_log_fills_its_disks` stayed full although the first reproducer passed; fixed in f761726 |
| 20672ae | 1 | 4, one at a time | `healthy_contention`, 3,653 `overload`s; `birth_hosts_lost`, 12; `long_logs_restart`, 9 `failure`s. `gridlocks` passed |
| 7223469 | 1 | the same, as a control | `healthy_contention`, 2,727 `overload`s; `birth_hosts_lost`, none but 22 `conflict`s; `long_logs_restart`, 5 `failure`s |
| bde82d4 | 3 | 92 | 7; see below. 635,687 attempts, 265,689 commits and 1,270 faults, with no lost, mixed or stale value |
| aaf32be | 3 | the 10 heaviest and 4 that had just failed, one at a time | `larger_gridlock`, a late cycle; `birth_hosts_lost`, 1 `overload`; `long_logs_restart`, 1 `failure` |
| 2c7f19c | 4 | 46 | 2; see below. 332,251 attempts, 170,032 commits and 863 faults, with no lost, mixed or stale value and no late decision |

**At 3401c10:**
- Not yet fixed: the hung disk, the full disk, and the survivors' words in two `harms_*`.
- Known issues: the blackout with the defaults, and **a new one**, `stopped_hosts_wait_for_nobody`.
- Short of cores or disk, and not excused by that: `healthy_contention`, `gridlocks`, `larger_gridlock`, `birth_hosts_lost` (77 late probes, 2,932 `overload`s) and `long_logs_restart`.
- The test was wrong: one scenario ended too soon for its floor of commits, and one did not give the operator's word. In two, `no_ring_ends_by_yielding` wanted a victim of rings that had never closed.

**At bde82d4:**
- The full disk, and the same two known issues.
- With four clusters on eight busy cores, owners waited 5 s to begin in `cycles` (265 `overload`s) and `birth_host_and_participant_lost` (29 late probes), and `learners_outlive_replicas` had too few waiters in doubt.
  All three passed alone at aaf32be, and had passed at 3401c10. That does not clear the slow start, which came in between: no control was run under the same load.
- In `debian_package` the hosts were off for 40 s, and **the rig** gave up asking about an outcome after 30.

**At 2c7f19c,** neither fully explained nor rerun, and with no test yet:
- `postgres_behind_two_hosts` **thrashed with no fault,** which is now [a known issue](bug-postgres-rows-thrash.md). Sixty transfers a second on 30 rows fell to about two commits a second for over a minute, with 3,623 deadlocks and 2,143 timeouts, and next to no work was turned away.
  It ended only with the load. Two of PostgreSQL's own deadlocks were reported as `conflict`, which its page allows once a member has aborted, and the audit does not. The same scenario had 54 deadlocks at 103503c and 10 at 7223469, with seed 1.
- In `tower_under_kills` a cycle of two stood for 3.1 s by the owners' clock. The driver was then 6 s behind, and three other hosts of five had faults, so the daemons may not be to blame.

`long_logs_restart` fails here on every commit, 7223469 too: a host that has lost power needs more than the rule's 5 s to read 300 MB from the shared disk. The rule was not changed.

## Runs of the first reproducers
| commit | cases | what did not pass |
| --- | --- | --- |
| 6099481 | 53 | Seven could not start, since the example had stopped answering `help`; since fixed. The old copy, before the gate's fix. The knot of 64,000 waits, 9.2 s. The last resort, which was rightly refused 0.1 s after the hosts had started |
| 3401c10 | 16 | nothing |
| 20672ae | 69 | The knot, 9.3 s, and 4.6 s in a second run on eight cores. Rings on a slow network: 4 and then 2 of 183 ended as `failure`; since fixed. The hung disk |
| bde82d4 | 68 | The hung disk |
| 2c7f19c | the other 5 | nothing, with a load average of about 20: the three collapses, the slow rings, and the knot in 2.1 s |

The hung disk's script breaks, since its transaction is now refused at its begin; `one_disk_hangs` takes its place. That of a removed key passes for nothing since the peers' protocol has changed, and a copy with the new number passed at 2c7f19c.
The scripts' power losses keep a machine's memory, so they no longer show that a restored disk is safe after a reboot. The audit's scenarios lose it.

## An independent check of changed tests
These were judged by reading, by others than their authors. Nothing was run.

**Not as strict as before:**
- Two new scenarios got a longer load after they had missed their floor of 500 commits: `last_pages_are_lost` 3 s more after 410 commits, and `a_host_returns_while_its_log_is_reopened` 2 s more in each round after 476.
  The floor is the same number, but is easier to reach. That changed the workload of a failing test, and their later passes do not show that the first forms would pass.
- `last_pages_are_lost` now gives the operator's word if the group asks for it. It still demands that nothing is lost, but no longer that the group comes back by itself. No twin demands that.
- `no_ring_ends_by_yielding` is looser in one way, and stricter in that it accepts no `conflict`. It passes a ring whose members all commit within 3 s. That is sound: no wait of theirs stood for longer, other rules
  judge what they read, and the scenarios keep their floors of deadlocks. But it excuses any such ring, not only one through a queue's order.
  In the later runs above it also gave an `overload` 260 ms instead of 100 where round trips take 80 ms. That limit had been raised after refusals of 165 to 187 ms failed it, and has been put back.
  So expect that rule to fail on the slow network until it is replaced by one that tells a refusal on arrival from one after a wait.
- `stopped_hosts_wait_for_nobody` is unchanged, but is now expected to fail. Any of its expectations that fails counts as [the known issue](bug-whole-group-waits-for-the-fleet.md), so it could hide another.
  Its twin makes all the same demands, but only under `disks_are_never_restored`.

**As strict, or stricter:**
- The simulator's judge in 6d40937 counts more machines as intact and fewer as replacements, and draws no other dice.
- In 35d48c5 `Flaky` fails the same two reads as before, and `redo_leaves_room_on_a_small_disk_for_the_next_checkpoint` has the same steps and assertion.
- In aaf32be the split of `agree` and the new `Stage::hang_disk` change no existing story.
- [The test of putting kept files back](bug-test-left-new-segments.md).
