# Every run of the independent check

[The guarantees](../docs/guarantees.md) say what is checked, and [the audit's entry](audit.md) how. The oldest runs come first.

## Its first runs
All on one machine of 32 cores, with a load average of 25 to 340 from other work. **No run gave a wrong answer, lost a commit,
decided late or had a false victim.** What did fail is here:

| commit | seed | attempts | faults | broken |
| --- | --- | --- | --- | --- |
| `58cd8d0` | 1 | 334,233 | 265 | half of an honest convoy aborted after one waiter's deadline (fixed); 33 false `failure`s at 40 hosts; 8,945 `overload`s in `healthy_contention` |
| with that fix | 1 | 360,089 | 331 | a cut let a call through to a paused host (the lab's bug, fixed); 7,478 `overload`s in `healthy_contention` |
| `d6fd7db` | 1 | 361,642 | 341 | nothing |
| `d6fd7db` | 2 | 365,711 | 348 | 5 false `failure`s in `birth_hosts_lost` |
| `d6fd7db` | 3 | 361,381 | 333 | 144 false `failure`s in `knots`, where one host fell silent and was taken over |

Two things are **not fixed**. False alarms were none in 500,000 transactions that met no other, but over all of the last
three runs they were about 14 in 100,000 attempts, against a limit of 1. And `healthy_contention` has two states: it ran
with no `overload` in the last three runs, but in the first two it jammed within half a second and lost over half its work.
The busy machine is the likely cause of both. That has not been shown.

The first run also reported a cycle that stood for 3 s. The rule was wrong: it took a nested call that had not been reached
for a wait. It now counts one only if nothing else can have held the call up.

| in those last three runs | measured | limit |
| --- | --- | --- |
| a birth host of 40 is killed, or loses power: its locks elsewhere are free | 34 to 37 ms | 500 ms |
| the same, if it is paused or cut off, both ways or one | 207 to 224 ms | 500 ms |
| the slowest of its callers has an answer | up to 837 ms | 1 s |
| it commits again after its return | 41 to 483 ms | 2 s |
| bystanders meanwhile, p99 in the worst second (2,000 a second in all) | 42, 46 and **404 ms** | 50 ms |
| 2,220 built cycles of 2 to 9: victims, and p99 until one is told | 2,220; 8 to 73 ms | one each; 250 ms |

## The check after the last fixes
By somebody who wrote none of the system but the fix for `buried_cycles`. The machine was shared, with a load average of 3 to 43.
**No run broke one of the five promises or had a false `failure`, but none passed whole.** No run was repeated on one commit.

| commit | seed | attempts | faults | broken, all under `no_false_overload` |
| --- | --- | --- | --- | --- |
| `ed5f003` | 1 | 362,473 | 341 | 2 in `convoys_with_quitters`: deadlines of 20 ms, turned away from queues of 49 and 62 ms |
| `ed5f003` | 2 | 368,257 | 348 | 3 of the same kind |
| `a00166e` | 1 | 363,710 | 341 | the same 2 (fixed by the next commit) |
| `ca7b574` | 1 | 362,401 | 341 | **10 in `healthy_contention`, not fixed**; the load average was 28 as it began, and the cause is not shown |

Three times were missed. Cycles amid convoys took 388 to 552 ms at p99 in all four runs (250). Bystanders' worst second
was 112 ms in the last run's `healthy`, and 64 ms in seed 2's `birth_hosts_lost` (50).

| also run | commit | result |
| --- | --- | --- |
| `amalgam sim --seed 200000 --runs 30000` | `a00166e` | 3,488,583 transactions, 632,035 faults; **seed 220623 failed**, on the size of a disk at rest |
| the same | `ca7b574` | 3,488,623 transactions, 632,036 faults; **failed: 220623 (Rest: after 14s, host 0 keeps 126976 bytes on its disk)** |
| `FUZZ_INPUTS=1000000 cargo test -p amalgam-fuzz protocols` | about `a00166e` | all three targets pass |

That was a bug in the cleaner, [since fixed](second-attack.md).
A campaign of 100,000 seeds at `ed5f003` was stopped within a minute, for a newer commit.

## With fleet changes, tokens, checkpoints and PostgreSQL
By somebody who wrote none of the system. The machine had 32 cores and was shared. "The new six" are the five live scenarios and
`guardians_move_in_a_storm`. The first rows are from while they were being written.

| commit | seed | scenarios | load average | broken |
| --- | --- | --- | --- | --- |
| about `9667a75` | 1 | the new six | 31 to 39 | 33 doubled updates in PostgreSQL: [the audit's own service](audit.md#beyond-traces) |
| about `ae5764e` | 1 | five of them | 14 to 22 | nothing |
| `fa4d174` | 1 | all, but not yet aimed at doomed readers: 417,123 attempts, 462 faults | 7 to 48 | nothing |
| `fa4d174` | 1 | `machines_are_replaced`, now with silent peers | 8 | **12 stale answers from an old copy** |
| `1adab42` | 1 | `forgotten_locks`, `hail` | 11 to 13 | nothing |
| about `b042343` | 1 | `doomed_readers`, in three ever sharper forms | 40 to 49 | **1, 1 and 18 of 480 saw a mix** |
| about `ae8ad62` | 1 | `postgres_under_kills`, `mixed_cycles` | 52 | nothing |
| `8d8c47b` | 1 | all: 422,584 attempts, 483 faults | 40 to 68 | **11 mixes**; 3,577 `overload`s in `healthy_contention`; in `storm_40`, 2 false `failure`s and a fault 45 ms late |
| `8d8c47b` | 2 | the new six | 44 to 51 | **20 stale answers**; a checkpoint that the recorder took for aborted |
| `8d8c47b` | 3 | the new six | 48 to 56 | **6 stale answers** |
| `4bbd890` | 2 | all: 425,259 attempts, 489 faults | 48 to 81 | **11 mixes**; 781 `overload`s in `healthy_contention` |

The old copy is a race, which both of the last two full runs missed.

A history merged from two shares (8 hosts, 8,000 a second amid 3,000 waits, one kill, load average 48) had collapsed, with 900,681
`overload`s in 1,046,703 attempts. It kept the five promises, and had 18,049 false `failure`s.

## The check after that round's last fixes
By somebody who wrote none of the system, and changed none of it. Each seed ran once, on a shared machine of 32 cores. The two commits
have the same daemon, SDKs and audit. **Both runs failed.** Neither lost, doubled or misread a commit, or had a late decision or a false victim.

| commit | seed | attempts | faults | load average | broken |
| --- | --- | --- | --- | --- | --- |
| `62ef11e` | 8 | 411,924 | 472 | 6 to 29 | 18 mixes and 11 stale answers, all to [doomed readers](doomed-readers.md) |
| `bed4f82` | 7 | 411,032 | 487 | 4 to 11 | 11 mixes and 15 stale answers; **147 false `overload`s in `convoys_with_quitters`, not fixed** |

Those 147 came within 254 ms, at all four convoys, and 145 were of work that must commit. Just before, commits on four of the five hosts took
109 to 137 ms, while the audit's own clock stalled for 3 ms at most. The hosts share a disk, which we suspect but did not measure. Each lock
then had stood for 100 ms with 13 to 15 waiters, so the rule for a calm host turned newcomers away, as documented. **One slow commit is
enough for that; the machine need not be short of CPU.**

Times that were missed: the victims of `buried_cycles` were told after 460 and 454 ms at p99 (250), so load is not the cause. In seed 8,
bystanders' worst second was 81 ms in `healthy` and 137 ms in `convoys_and_chains` (50).

### Two runs on real machines
16 hosts of 30 services on 8 VMs, at 1,500 a second for 130 s, forcing through io_uring. The faults were power loss on single machines and
then on all, a partition both ways and one way, a pause, a slow disk, a machine that came back with empty disks, and a clock set 3 hours
forward and back (which the histories do not show). The same somebody judged them at `e5179ab`, at a load average of 38 that has no bearing
on the result, with `python3 dev/audit --history FILE --landing-ms 500`. **It exits with 1 for both.** The VMs' load was not recorded.

| commit | attempts | unknown outcomes | the five promises | `no_false_alarm` |
| --- | --- | --- | --- | --- |
| `49af253` | 265,020 | 49 | **46 never resolved** (`decided_in_5_s`), and 68 reads of their writes (`only_commits_are_seen`) | 27,433, **6 of them real** |
| `14d4a59` with `f333e82` | 265,752 | 55, all resolved, the slowest in 4.8 s, outage included | kept | 27,742, none real |

**The 46 were blamed on the recorder**, which gave up 90 s after its start. The record fits that, and does not prove it.

- All 46 date from the loss of all power, at 81 to 83 s. The three earlier ones, the last at 57 s, were resolved at once. So the recorder must
  have started between about 5 and 33 s before the load, which the history does not say.
- Power was back at 85.4 s, and every host had committed by 85.8 s. From then on no answered request for a key that they wrote waited over 41 ms.
- For 22 of them, a recoverable key that they wrote was granted to another within 5 s of that. For 10 such a key was next granted only
  later, at once; 14 have no such key that was used again. So for 24 the record cannot show the time of the decision.
- Taking the 23 whose writes were seen for committed, and the rest for aborted, every rule of promises 1 and 5 passes.

**Nearly all the false alarms are the checker's.** A retry that is refused with "retries wait for host N" has made no call, and without the
trace the rule cannot tell that it needs N. Counting the hosts of the earlier tries too, in a script that was not kept, leaves 6 and 0. The
rule was left as it is.

**Those 6 are the system's, and are not fixed.** Twice a healthy host lost the lead of its group, about 70 ms after the end of a cut that had
hidden just one of its guardians: host 13 at 22.8 s, and host 5 at 72.8 s. Presumably the guardian deposed it on its return. No answer was wrong.

The second run also had 546 `overload`s at 105.5 to 106.3 s, with no fault in the history. They are not explained.

## With eras and leases
By somebody who wrote none of the system, on a shared machine of 32 cores, with builds without LTO. **All three whole runs failed.** None
lost, doubled or misread a commit, had a stale answer from an old copy, a late cycle or a false victim. Only through PostgreSQL was a mix shown.

| commit | seed | attempts | faults | load average | broken |
| --- | --- | --- | --- | --- | --- |
| just before `bb0dda1`, and without `postgres_hears_late` | 3 | 466,247 | 642 | 27 to 64 | 396 `overload`s of work that must commit, in `birth_hosts_lost` |
| `e88b713` | 21 | 497,094 | 668 | 75 to 183 | **3 mixes**; in `birth_hosts_lost`, 10,797 such `overload`s and 207 late probes; 3,025 `overload`s in `healthy_contention`; 1 false `failure`; 3 late faults |
| `e88b713` | 22 | 494,845 | 663 | 78 to 185 | **4 mixes and 2 false rejections**; 8,679 and 167; 3,458; 3 false `failure`s; 4 late faults; too few commits in `tower_under_kills` |

The last two ran at the same time, beside other work, so they say little about times.

**The mixes were PostgreSQL's adapter's.** After PostgreSQL was killed it served writers on new connections, and said only at the vote that an
idle reader's had ended. So the reader was shown a mix up to 2 s later, and `confirm` succeeded where a commit aborted. `c72cd95` has the fix.

**The `overload`s in `birth_hosts_lost` were new.** In seed 3, transactions on fresh keys waited 1 to 4.4 s to begin at the median, for five
seconds on end, and then took 60 to 86 ms. The late probes break `locks_are_freed_in_5_s`, a rule of promise 2, and most likely have the same cause:
each made its first call after at least 4.9 s, and no call took over 450 ms. So those runs cannot show when the locks were freed.

Runs of single scenarios, the first rows from while they were being written:

| commit | seed | scenarios | load average | broken |
| --- | --- | --- | --- | --- |
| `fc0b0e1` | 1, 2 | the new ones in their early forms, `doomed_readers`, `machines_are_replaced` | 29 to 72 | too few lost locks in one that was dropped, twice; the audit misread "hosts 1, 2" |
| `fc0b0e1` | | `amalgam bench --hosts 12 --rate 600 --seconds 8 --fault kill@2s+3s:3`, judged by `--history` | 57 | **38 retries refused as `failure`** over 5 s after the host's return |
| just before `bb0dda1` | | the same | 37 | nothing, but p99 was 4.5 s |
| the same | 11, 12, 13 | seven of the new ones | 56 to 67 | in seed 12, twice, the audit read only the first line of unseen hosts; it now reads all, and passes |
| the same | 12, 13 | `postgres_hears_late` | 40 | **2 and 5 mixes, 1 and 2 false rejections** |
| `d429d67` | 13 | the same | 33 | **5 and 2** |
| `c72cd95` | 12, 21, 22 | the same | 111 to 115 | nothing, in 145 lost locks |

## The check after the last fixes to the window and the lanes
By somebody who wrote none of the system, and changed none of it or of the audit. Each seed ran once, one after the other, on 32 cores that
were nearly idle otherwise, with builds without LTO. **Both passed all 42 scenarios, and missed no time.** There were no other runs.

| commit | seed | attempts | faults | lost locks | load average | broken |
| --- | --- | --- | --- | --- | --- | --- |
| `f476cd7` | 21 | 454,006 | 672 | 1,371 | 5 to 14 | nothing |
| `911b710` | 41 | 454,498 | 659 | 1,326 | 3 to 12 | nothing |

Only seed 41 had `b3f7851`, the last fix, which is for an added host that is set back to its first disk. A review had found that bug, and
seed 21 passed with it in place.

**Seed 21 had failed above, and two things have changed since:** the system, and the load on the machine. So this does not show that the
fixes cured the false `overload`s, the false `failure`s or the late probes. No whole run has been made on a busy machine since. Seeds 3 and 22 were not run again.

| in those two runs | measured | limit |
| --- | --- | --- |
| a birth host of 40 is killed, or loses power: its locks elsewhere are free | 35 to 38 ms | 500 ms |
| the same, if it is paused or cut off, both ways or one | 209 to 244 ms | 500 ms |
| the slowest of its callers has an answer | up to 730 ms | 1 s |
| it commits again after its return | 45 to 251 ms | 2 s |
| bystanders meanwhile, p99 in the worst second | 22 and 30 ms | 50 ms |
| 1,699 built cycles: victims, and p99 until one is told | 1,699; 10 to 136 ms | one each; 250 ms |

### A third run on real machines
16 hosts of 30 services on 8 VMs at `b3f7851`, at 1,500 a second for 110 s, forcing through io_uring. The faults were power loss on one machine and
later on three, a partition both ways and one way, a pause, a slow disk, a machine that came back with empty disks, and one whose clock was set 3 hours
forward and back (which the history does not show). The same somebody judged the history once, and did not record it.
`python3 dev/audit --history FILE --landing-ms 500` **exits with 0.**

All 166,601 transactions committed in the end, in 294,259 attempts, and 84 deadlocks were broken. Eight outcomes were unknown, and all were resolved
as committed. The slowest took 4.5 s, for most of which its group had no majority. There was no false `failure`.

That verdict has limits:

- A partition took up to 1 s to land and 2.1 s to heal, and the history has the outer bounds. So each excuses a little more than it should.
- **`overload` was not judged.** The verdict says "kept" for honest work, but those rules need the marks of the audit's own traces, as does
  `locks_are_freed_in_5_s`. There were 16,320 `overload`s: 14,671 at a lock that had fallen behind, and 1,649 refused retries. Most came as faults
  ended, but 965 came before the first fault, nearly all in the first three seconds.
- It had no rejections, checkpoints or changes of the fleet, and only 3 lost locks.

## With the coordinator log
Somebody who had written none of the system listed the promises again from the documents, and added [seven scenarios and a rule](audit.md#seven-more-scenarios).
These are optimised builds without LTO, three clusters at a time, on 32 cores that others used too. No limit, timing or seed was changed after a failure, and one rule was, as told below.

| commit | seed | scenarios | load average | broken |
| --- | --- | --- | --- | --- |
| `091b7bc` | 1 | the first six new ones | 50 to 62 | **20 probes of promise 2** in `blackout_leaves_one_down` |
| `3723c5f` | 1 | all: 592,474 attempts, 740 faults | 48 to 84 | **29 such probes**; 2,230 `overload`s in `healthy_contention`; 996 commits of 1,000 in `tower_under_kills`; 2 faults that landed 32 and 72 ms late |
| `50dc82e` | 1 | `blackout_leaves_one_down`, `birth_hosts_lost` | 41 | nothing |
| `50dc82e` | 1, 2, 3 | `healthy_contention` | 36 to 40 | **1,230, 2,471 and 26 `overload`s**. Beside it ad7c76d had 186, 352 and 344 |
| `6829fb3` | 2 | all: 579,142 attempts, 751 faults | 24 to 73 | nothing |
| `6829fb3`, `bdf627f` | 1 | `cycles_across_a_partition`, twice on each | 18 to 20 | **59 rings of 60 stood for over 3 s** before 208fa44, and none after |
| `afe1542` | 3 | all: 555,592 attempts, 731 faults | 8 to 16 | nothing |
| `2249f4d` | 1 | all: 557,990 attempts, 743 faults | 9 to 16 | **one late decision** in `old_copies_wake`, by the recorder's mistake |
| `fdae5dd` | 1 | all: 568,448 attempts, 738 faults | 9 to 34 | no promise, but **only 8 lost locks of 10** in `tower_hears_late` |
| `2988632`, after the last fix, without link-time optimisation | 1 | all: 558,171 attempts, 744 faults | 2 to 6 | nothing; `tower_hears_late` had 13 lost locks |

No run had a wrong answer. They found three faults of the system, and all three are mended:

- **The late probes** had their locks within milliseconds, but had waited up to 4 s to begin. Retries that called a dead host had emptied the budget of all the others.
- **`transact` did not pause**, and made 1,265 tries in 0.3 s, when its work failed for a reason that the daemon had not seen. No rule saw that; we read it in the history of `tower_under_kills`.
  What failed that run was the audit's one Python driver, which fell 10 s behind.
- **A jam outlasted its cause.** After one slow second some banks of `healthy_contention` stayed jammed until their members' deadlines. With every fsync slowed by 15 ms for one second,
  6829fb3 did so in 4 runs of 6. Neither ad7c76d nor [the final rule for blockers](blockers.md) did in any of 6. The latter still refused up to 641 tries.
  At fdae5dd, beside a whole run, three more such runs refused 1,440, 5,580 and no tries, and the second ended 3 s late. So a busy machine still sheds honest work.

**The late decision was made in 1.8 s**, when another host told the outcome. Its owner heard after 7.8 s, because its daemon had been stopped 0.3 ms after the request, for a
replacement that took two tries. The rule has always taken the other hosts' answer when a daemon is paused, but the recorder noted that stop as a kill. It now notes `only_paused`.
With that note the same history passes. The last run is of a later commit, and with the mended recorder.

The lost locks of `tower_hears_late` fell from 67 to 37, 26, 11 and 8 over the five whole runs. And before these, `birth_hosts_lost` and `one_client_floods` had failed on
debug builds at a load average of 80, though they passed in every run above.

### Three loose ends
**`tower_hears_late` tried too little, and the scenario was wrong.** It pauses one host for 2.2 s and restarts another meanwhile, so that writers can take the locks which that one
has lost. But transactions had been born on the paused host, so the other trusted it, and kept its stores closed until it answered. Since `0833074`, just after the run with 67, a restart has no
guardian take over before the peers' patience is up, and here that is 2.5 s. In a run with 14 lost locks, the restarted stores in Rust first answered after 2.0 to 2.2 s in seven cases of eight.
Now nothing is born on the paused host, in all three scenarios that hear late. No limit or time has changed. The stores answer within 0.9 s, and seed 1 has 55 lost locks; 54 with Python, and 34 with PostgreSQL.

**Locks were free only after 1 to 2 s in `birth_host_and_participant_lost`.** That figure is of the slowest probe, and half of the probes need the lost participant itself. Locks on the hosts
that stayed up are free after 83 to 330 ms, which the audit now shows too. The rest had two causes:
- With a paused birth host, the participant stayed closed for 1.2 s, although that host's guardians had taken over after 0.2 s. [That is mended](slow-is-not-dead.md#what-we-guessed-wrong), and the slowest probe went from 2.1 to 1.5 s.
- The participant serves again after 0.3 to 0.6 s. But a probe that failed just before then pauses for up to three times its age. That is the rule for all retries, and we left it.

**The two failures on debug builds came from a want of processors.** We confined both scenarios to six cores, beside nine busy loops, on a machine with a load average of 28 to 65. The audit asks for twelve idle cores.

| seed 1 | `birth_hosts_lost` | `one_client_floods` |
| --- | --- | --- |
| a debug build, not confined | passes | passes |
| a debug build, confined | 340 `overload`s of work that must commit, and 5 late probes | 119 false `failure`s |
| an optimised build, confined | 32, and 4 | 178 |

In `birth_hosts_lost` the hosts shed what they cannot do, as they should. The late probes that we read had waited over 5 s to begin, and then had their locks within 0.3 s.

In `one_client_floods` the guardians depose the flooded host. We logged its turns: it ran for a fifth of the time and waited for a core for the rest, so single turns took up to 180 ms.
A guardian allowed 120 ms for two trips through that loop, and more only if all its peers were slow. It now [waits longer once the first trip is done](slow-is-not-dead.md#options).
In alternating runs of seeds 1 to 4, confined beside ten busy loops at a load average of 42 to 88, the host was deposed 0, 3, 5 and 3 times before, and 0, 0, 1 and 0 times after.

That moves the limit, and does not remove it. In one more run, of seed 2 beside other scenarios on 24 cores with a load average of 64 to 74, both scenarios failed again: with 805 such `overload`s, and 67 false `failure`s.

## With learners, restart points and sweeps of hosts
By somebody who wrote none of the system, and changed none of it.

### Tests that others had changed
| change | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| The judge of promise 2 counts a roster once a host in reach knows it (`cf59dfa`) | Yes. It demanded a decision from replicas that cannot tell their state from one in which they are two of four | Nearly, and it narrows the promise, as the documents now say. It takes the daemons' word for what they know, so we planted a leader that never announces a roster: both judges fail 39 of 6,000 seeds, none of them as late. The old judge passes 20,000 other seeds, and by now 70137922 too, so only the story holds that case |
| Nothing is born on the host that hears late (`29aa5fe`) | Yes. A restart waited, as documented, so few locks were lost | It loses more locks, but no owner was paused any more, and no restart waited. **A seventh round now has both** |
| The simulator slows only the first reads of a readback (`abe8bf9`) | **No.** Without `630ac35`, seed 91004302 fails `Rest` with a log that was never cleaned. With it, that seed passes | No, it hid that fault. **Reverted.** 91004302, 95016408 and the 20,000 seeds from 91,000,000 pass |
| The test of old damage makes no garbage (`c48bf5f`) | Yes, by reading. The cleaner may rightly copy the landmark past the restart point | Yes. The assertions are the same, and fail unless the damage is found after the start |
| After a rush, fresh work is quick (`40d0449`): all its owners can now yield | **No.** The system got worse for owners that cannot. With the old workload, 0 of 1,000 fresh requests get in, and waits are 60 ms, not 15 | **No.** At an overloaded lock, old retries that cannot yield kept fresh work out. [Since mended](blockers.md#two-tests-had-been-changed-to-follow-the-code), and the test has both workloads |
| An uncleared blocker marks all new work (`40d0449`); queues have two turns (`71cfdb5`) | No, but the documented rule changed | Yes, for the new rule |
| The limit is kept for a crowd of 64, not for any backlog (`71cfdb5`): workloads of 100 and 300, and under 64 at once instead of 30 | No, but the rule changed | For the new rule, yes: a limit that was lifted early would let in 64 or more. The bound of 30 cannot stay, since a limit that grows by its steps let in 34. Up to 63 may now begin at once |
| Python's overloaded lock keeps up to 13, not 6 (`71cfdb5`) | No, but the rule changed | It allowed any number from 1. **It now demands exactly 12** |
| A guardian waits longer (`f27c554`); a sweep asks hosts (`9dd81b5`); a run's steps are bounded (`3750bfe`) | | They only add tests, and change no limit, timing or workload |

### Three more scenarios
The list of promises needed no new entry, but no scenario aimed at the new mechanisms. Each of these was tried on builds with a planted bug.

| scenario | what it does | catches | misses |
| --- | --- | --- | --- |
| `learners_outlive_replicas` | Transfers that have waited for a lock ask to commit as the slow replicas lose power and the quick ones their disks. Then the birth host fails first, and its guardians tell the learners | `learner-counts-half`, `learner-told-before-fsync` | |
| `long_logs_restart` | With 300 MB in every log, a guardian restarts and is needed at once. Then a host stops every 400 ms, all lose power twice, and an empty disk is rebuilt from hosts that have just started | `restart-point-unsaved` | `readback-drops-later` and `cleans-unread`, presumably since the other replicas make up for the lost records |
| `gridlocks` | Two knots of 8,000 transactions and 30,000 waits, the second beside a paused host | `no-sweep` | |

### The whole run
Seed 1 ran once, on the system of `b0a0946` without link-time optimisation, confined to 24 of 32 shared cores at a load average of 15 to 41. **All 54 scenarios passed,** with 616,196 attempts,
813 faults and 2,121 lost locks. The three new ones had each passed once or twice on that seed while they were written. In the first of those runs, the last of a knot's 4,400 victims was told
about 1.4 s after its last wait began.

| goals that were missed, which fail nothing | measured | limit |
| --- | --- | --- |
| bystanders' p99 in the worst second of `healthy` | 84 ms | 50 ms |
| the callers of a lost host have an answer | 1.0 to 1.1 s, and once 1.6 s after a kill, which is not explained | 1 s |
| a birth host and a participant are lost together: the last probe commits | 757 to 895 ms | 500 ms |

### A late cycle on a busy machine
The detector then changed again, so ten scenarios of cycles, contention and learners ran once on `e97b326`, at a load average of 32 to 40, on 24 cores. Nine passed.
**In `gridlocks` a cycle of three stood for over 3 s, which breaks promise 3.** The last victim was told 4.6 s after the knot had closed. Meanwhile calls that met no lock took
70 to 140 ms at the median and up to 1.6 s, where the promise assumes round trips of 100 ms at most. To tell the change from the load, we replayed that trace on both builds in turn:

| from a knot's last wait to its last victim | `b0a0946` | `e97b326` |
| --- | --- | --- |
| 24 cores, load average 12 to 22, six knots each | 1.1 to 1.3 s | 1.0 to 1.4 s |
| 4 cores, load average 8 to 12, four knots each | 1.6 to 1.8 s | 1.6 to 1.9 s |
| 1 core, the first knot | 11 s | 17 s |

So the likely cause is a want of processors, and not that change. We did not measure the daemons' waits for a core in the run that failed. The scenario is as it was.

## With fewer quick searches
By somebody who wrote none of the system, and changed none of it.

### Tests that others had changed since `9c8f583`
| change | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| The detector's races have 48 seeds, not 24 (`9b2757e`) | **No.** Its floor rightly said that the races had become tamer. No victim was false and no cycle late | **No.** The old seeds and limits are kept, but the floors are halved for each seed, and twice the seeds do not make up for the loss (below). **There are now 160, with higher floors** |
| Last tries at an overloaded lock (`87b8b1c`) | No, and it is kept | Yes. The three tests run their first workloads with their first limits, and the later ones too. Python has one more test |
| A crowd is more than a few (`20e2b62`) | | It changes the system and no test |
| Python's and PostgreSQL's hot keys are offered a quarter more (`1b3bd7a`) | They only print figures | The load is harder |
| `scripts/measure` waits 90 s for a replay, not 60; `scripts/series` starts its bare pattern later, and takes no silence after the load for its fault | They are measurements, and their runs have grown | No limit of a promise is in them |
| The detector's own simulator says that nobody can yield (`5408a44`) | | Yes, but so **`sim-deadlock` never tries the cycles that quick searches now skip** |

The other changes add tests, or fields that the old ones need to compile.

| the races | victims | refuted confirmations; beside cuts | false victims if confirmations are forged |
| --- | --- | --- | --- |
| `9c8f583`, 24 seeds | 6,299 | 1,500; 1,604 | 32 |
| `5408a44`, 24 seeds | 4,061 | 362; 268 | 5 |
| 48 seeds | 7,912 | 783; 572 | 13 |
| 160 seeds | 30,112 | 3,383; 2,332 | 66 |

The floors are now 15,000 victims, 1,500 refuted and 30 false, not 5,000, 100 and 0. Nobody else has checked that change.

### Four more scenarios
No owner in any ring or knot of the audit had tries to spare, so nothing aimed at the cycles that only clearances and sweeps now find. The rule `no_ring_ends_by_yielding` demands a victim within 3 s
of every such ring, unless a member yielded or was turned away within 100 ms of its closing.

| scenario | what it does | with `no-sweep` planted |
| --- | --- | --- |
| `cycles_that_could_yield` | Rings that close after 150 or 800 ms. In a third of them only some members can yield | 75 rings fail |
| `old_cycles_that_could_yield` | They close after 14 s, so no clearance begins in time | 135 rings fail |
| `cut_links_make_no_cycle_yield` | Rings, some through nested calls, beside cut links that none of their calls uses | not tried |
| `storm_of_owners_that_can_yield` | The mixed load and knots, under every fault | not tried |

The storm's first run had 92 deadlocks of the 100 that it asks for. It now has twice the knots, and the same floor.

### A cycle that ends as a conflict
**`cut_links_make_no_cycle_yield` broke promise 3.** In three runs, 18, 16 and 21 of 231 rings had no victim. About 110 ms after each had closed, a member yielded as `conflict`, since it "waited for a host which was silent".
Nothing stood for long, but a real cycle was not reported as a deadlock.

Where we read the calls, that member had a nested call to a host whose link to its *root* was cut. `Clearance::unanswered_callee` takes every host on which the transaction has a call for one that the root called itself,
so the root yields and takes no detour. That code dates from `f090d51`. In a scratch copy we counted such a host only if the root had named it, or if its detour had met silence.
Then all 231 rings had their victims, in both of two runs, and the core's stories passed. `ba13508` makes that change, with a story of its own.

### The whole runs
Seed 1 ran once on each commit, without link-time optimisation, on 24 of 32 cores. No commit was lost, doubled or misread, no decision or cycle was late, and no victim was false. `gridlocks` passed both times.

| commit | load average | attempts | faults | of 58 scenarios, these failed |
| --- | --- | --- | --- | --- |
| `5408a44` | 2 to 5 | 646,591 | 843 | `cut_links_make_no_cycle_yield` |
| `994a6be`, three clusters at a time, beside builds | 6 to 17 | 645,453 | 842 | that, `one_client_floods` and `operators_look_on` |

- In `one_client_floods` one blocker took host 2 for silent during a flood, and yielded. Other calls to that host took up to 354 ms just then, and 50 ms of silence are enough for a blocker. It is a false alarm, and open.
- `operators_look_on` was our own doing. The shell that had started the audit ended while two hosts were paused, and the kernel hangs up on such processes. Both died in that second, and so does a paused `sleep`. It passed when run once more.

| goals that were missed, which fail nothing | measured | limit |
| --- | --- | --- |
| p99 until a ring's victim is told, if its owners can yield. It is 7 to 8 ms if they cannot | 363 to 458 ms | 250 ms |
| the same beside cut links, if they cannot | 428 and 446 ms | 250 ms |
| bystanders' p99 in the worst second of `convoys_and_chains`, in the second run | 97 ms | 50 ms |
| the callers of a lost host have an answer | 1.0 to 1.3 s, and 1.6 s after a kill | 1 s |
| a birth host and a participant are lost together: the last probe commits | 825 to 966 ms | 500 ms |

In a third run, the 1.6 s belonged to a retry that was waiting to begin when its own host was cut off. It had made no call.

### Sixteen VMs
A history of 64 hosts on 16 VMs, at 9,600 a second for 22 s, had one machine really cut off for 4.1 s. It passes every rule, with 239,601 attempts and a clock error of 1.4 ms, and all 211,106 transactions committed in the end.
It had only 25 deadlocks and one unknown outcome, and its 6,789 `overload`s were not judged. It was recorded before quick searches were last changed.

## Longer runs
**A million seeds** (`amalgam sim --seed 1000000 --runs 1000000`, at `8b66355`, shared among 50 machines) gave no wrong
answer, lost commit, late decision or false victim. These did fail:

| seeds | what | now |
| --- | --- | --- |
| 1808022 | a cycle stood for over 3 s, through an orphan whose birth host was stuck at its gate | fixed, and among the tests |
| 1223318, 1868118 | an idle host learned only at its next commit that it had been deposed in an earlier fault, and aborted it as `failure` | [fixed](second-attack.md), and among the tests |
| 29, such as 1362834 | a disk at rest held more than the judge's bound, 35 to 100 KB in all | the cleaner is fixed, and the bound is unchanged |

Seed 1939425 takes four minutes, and passes.

**Chaos** (`amalgam chaos --hosts 40 --rate 1000 --seconds 90`, seeds 1000 to 1049, at `8b66355`): 75 minutes in all, with
10,058 faults and 4 million commits, and no violation. The checker could not judge 102 decisions that took over 5 s while a
majority may have been out of reach. The longest single runs were three of 200 s.

**Real machines** (16 hosts on 8 VMs, 1,200 a second for 150 s, at `6e77ea9`): power loss on one and on all, a partition both
ways and one way, a pause, a slow disk, clocks set forward and back by hours, and a machine destroyed and replaced by an
empty one. The history of 524,079 attempts passed every rule.

**Short of CPU, the times did not hold**, and [now hold up to a point](../docs/guarantees.md#what-the-times-assume-of-the-machine). With 1,000 hosts on one machine that other work kept busy, one run had 93 decisions
later than 5 s and a cycle that stood for over 3 s ([the journal](first-contact.md)). No answer was wrong.
