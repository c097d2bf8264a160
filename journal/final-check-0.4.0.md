# The final check of 0.4.0

An independent check of `6e7e787a`, in a guided release build whose profile was trained on `fdd6a935`. The audit's own services were development builds.
**Within the guarantees' bounds, no history had a lost commit, a stale read, a false victim, or a mix that an owner saw.** The audit still does not pass.

**The machine was not idle.** Six to nine clusters, the reproducers and seeds at idle priority shared 32 cores, at a load average of 26 to 112. So findings about time are weak both ways.

| check | result |
| --- | --- |
| The audit, seed 72 | 269 of 278 scenarios ran. 238 pass, 20 show only known issues, and **11 fail otherwise** |
| [The 139 promises](../dev/audit/promises.md) | 90 held, 24 broken (known issues count), 3 unproved, 22 unchecked |
| 232 outside reproducers | 205 pass as written, and 23 once a copy has taken the changelog's steps. Four cannot: see below |
| 14 older reproducers | 12 pass as written, and two after those steps |
| Logs and backups of 0.3.0 | 1,000 keys on five hosts open whole. Its cut restores whole, and so does a later one in the same vault |
| Upgrades from 0.3.0 under load and faults | All five scenarios pass: host by host with a step back; with daemons and services mixed beside the new features; and three in a crash |
| Programs of 0.3.0's manual | The curl, Go and Node examples run, and its Python guide does with its own package. With the new package `harbour.py` needs the step for `joined`. Its Rust guide was not compiled, but its audit's Rust services served in the upgrades |
| `scripts/test-upgrades` | 12 of 12, on a development build from before the last changes |

**Not run:** `debian_package`, `simulations_are_replayed`, `oddities`, `storm_40`, `news_is_held_up_without_proofs`, and `volatile_only` and `guardians_move_in_a_storm` in both forms.

## The record
It has 2,251,717 tries, 1,339,395 commits, 8,750 faults and 659 rollbacks. Forty scenarios had `machines_are_never_rolled_back`.

| feature | what was recorded | verdict |
| --- | --- | --- |
| plans | 41,527 commits, of which 79 lost their replies | held |
| early locks | 15,179 plans moved, and 333 aborted behind another | held |
| remote owners | 42,607 commits | held |
| snapshots | 1,273, of which writers overtook 648 | held |
| lists of callers | 4,507 refusals, and none of a caller who had the right | held for calls, plans and remote owners. All processes had one user, and no token was tried |

No scenario tries P129, P134, P136, P138 or P139: a plan's limits and keys, a snapshot's limits, `reload` of a list, clashing flows, and Django.

## The failures
None was run again, except as the table says.

| scenario | what failed |
| --- | --- |
| `guardian_lacks_much`, `long_logs_restart` | **Decisions took 5.4 to 5.6 s,** votes timed out, and in the second locks came late and 83 tries failed with no recent fault. That was at a load of over 100. One run of each at a load of 25 passed, which points to the load but does not explain them |
| `reverts_with_tokens` | **A cycle of two stood for 3.6 s,** as its owners saw it, in a jam beside a reverted host. One wait came over HTTP, whose hops then took 0.7 s. Not traced |
| `reverts_in_two_copysets` | An owner that only read heard `committed`, was rolled back, asked again, and heard `failure`. The guarantees now say that such a transaction has had no effect, but P93 as saved is broken |
| `healthy_contention` | Two tries ended as `overload` at a lock, with no fault |
| `small_disks_on_all_guardians` | A store's writes were still refused at the end, probably [the known issue](bugs/no-room-for-a-checkpoint.md) |
| `failover_after_the_last_resort` | Its script lacks the changelog's `service move --accept-data-loss` after `refound`, so it gave up |
| `reverts_beside_postgres` | One veto of parallel calls. The audit's Rust service runs `in_turn` steps in parallel, so the clash was real |
| `learners_outlive_replicas` | Too little happened: 38 waiters in doubt, of 100 |
| `plans_and_snapshots_in_python`, in both forms | Too little happened: 17 and 32 snapshots, of 50. Some host is down for most of the run. **They have never passed;** no other rule failed |

The known issues: three scenarios lose a commit beyond [the bound on bad disks](../docs/guarantees.md#the-bound-on-bad-disks) or on a false word, and six meet known waits. Once [a handler on a reverted machine saw a mix](bugs/handler-on-a-stale-machine-sees-a-mix.md).
Eleven met [the needless veto](bugs/late-joining-call-clashes-with-an-earlier-one.md).
`birth_hosts_lost` kept its rules but missed goals, in both forms: bystanders' worst p99 was 3.1 s (50 ms), and callers waited for up to 4.5 s (1 s).

## The reproducers
The steps that they needed were the proxy's login option, `with joined(..)`, the handshake, `mut txn`, and the word on rollbacks. Two need two or five replicas, which `init` no longer makes.
Two still show their bug, since they do what the changelog says to stop: Django's hook runs for an abort after a bare `amalgam_join`, and a retry repeats a write on a connection that did not log in to join.
Seven others failed on `fdd6a935` at a load of over 100, by time or by a failed try, and pass on the final build.

## The seeds
Twelve mixes played 100,500 fresh seeds from 931000000 on, in the same build. Six failed: five with [a needless abort](bugs/fresh-seeds-abort-needlessly.md), and one that [did not come to rest](bugs/quota-met-in-a-rush.md). None showed a loss or a wrong value.

## From a fresh clone
On 32 idle cores with the packages installed, `scripts/test` passed on `8aaed2a6` in 20 minutes. The demo's build took 89 s and 17 core-minutes, and the demo passed in 13 s.

## The planted bugs
283 of the 284 that have a test were caught, and three more have none. `ack-before-fsync` survived the test that it named, but 20 other tests of the replicas failed with it. It now names one of those, which catches it.

## What the check changed
- The audit now judges plans, early locks, remote owners, snapshots and lists of callers, in 16 new scenarios. A second reader found eleven doctored histories that the new rules passed, and ten now fail.
  **It still misses a mix that shows only through two plans in a row that both lost their replies.**
- The six "moving away" aborts of [the last check](check-after-early-locks.md) fit a planned move: `service move` gives a service's users 50 ms, and then aborts them as `failure`. All 21 such aborts in two new runs of `chaos` fell within a move.
  The audit had not known the standbys of `chaos`. The guarantees now name these aborts.
- It found two bugs, both fixed: [a snapshot on an old daemon named no cause](bugs/snapshot-on-an-old-daemon-names-no-cause.md), and [one could open past its deadline](bugs/snapshot-opens-past-its-deadline.md).
- On a starved machine, plans with deadlines of a few milliseconds ended as `unknown` or `failure` in place of `timeout`. That was not seen on the final build, and is not traced.
