# The final check of the fixes since 0.2.0

These runs had release builds of `a2bdb6de`. Later commits change only tests and documents.
**The machine was not idle:** the audit, the seeds, the reproducers and the record shared its 32 cores, at a load average of 20 to 90. So findings about time are weak both ways.

| check | result |
| --- | --- |
| 217 outside reproducers of the bugs of `f5844a5e` | None shows its bug, and all controls pass. A few get only a refusal or a better message |
| 14 older reproducers | All pass |
| The whole audit, in one run | 183 of 226 pass. 37 show only known issues that it expects, and six fail otherwise |
| An independent record against 313 promises | 285 held, 8 were broken, 18 were not checked, and no client could see 2 |
| 100,000 new seeds | 10 fail. None loses a commit or shows a wrong value |
| Data and backups of `f5844a5e` | Clusters were upgraded host by host under load and faults, and their cuts were restored, with nothing lost. `scripts/test-upgrades` passed 10 of 10, shortly before that commit |
| Programs written for `f5844a5e` | Only the reproducers and their controls stand for these. The changelog has the breaks that are known |
| The demo, from a fresh clone | It passed, on a machine that had the packages already |
| `scripts/test`, beside other load | It passed: 2,609 tests in Rust, 255 in Python and 244 in Java |
| The main job beside `f5844a5e` | [The same latency, and 3.6% more CPU](cost-of-the-fixes.md#all-the-fixes-together). PostgreSQL's updates are 16 to 22% slower |
| Planted bugs | **Only 5 of 231 ran,** and the control with no bug did not finish. Scripted tests failed for all five. Each takes about a minute on 32 cores |

**Not run:** the test suite on two cores, and five times beside a load; the fuzzer; the models' largest bounds; anything on more than one machine.

## The audit
It had seed 42, four clusters at a time and the default settings, and recorded 1,601,499 tries, 914,085 commits and 6,762 faults. Of the 125 [saved promises](../dev/audit/promises.md) it calls 74 held and 34 broken, and leaves 17 open.
No owner was shown a mix, no victim was false, and no backup was inconsistent.

| scenarios | what failed |
| --- | --- |
| three with bad disks or an odd group | **A commit was lost,** as [their](bugs/three-bad-disks-across-reboots.md) [known](bugs/cloned-machine-beside-a-bad-disk.md) [issues](bugs/set-back-with-an-odd-number-of-replicas.md) say |
| 28 with rollbacks | [An id was given out twice](bugs/rollback-repeats-an-id.md). In one of them [a handler saw a mix](bugs/handler-on-a-stale-machine-sees-a-mix.md) too |
| six with power losses or dead hosts | The waits that the audit expects |
| `larger_gridlock` | [A cycle stood for over 3 s](bugs/knots-on-starved-hosts.md). It did so again on the idle machine, where 35 tries also ended as `failure` with no fault |
| `postgres_stalls_at_busy_rows` | [It thrashed](bugs/postgres-rows-thrash.md) |
| `small_disk_on_one_guardian`, `small_disks_on_all_guardians` | [A host stayed full](bugs/small-disk-can-stay-full-at-rest.md), and [a store's writes were refused](bugs/no-room-for-a-checkpoint.md) |
| `one_disk_hangs` | Three tries failed on a hung log after its disk was back |
| `forces_are_counted` | 27 proofs of 400 were late, where 20 may be |

The last two passed once on the idle machine. That points to the load, but [does not explain them](bugs/late-on-overloaded-machines.md).

## The record
Its author wrote none of the fixes, and took the promises from an independent list. **"Held" often rests on one short check of a part of a promise.** No lost update, stale read or mix was seen.
The eight broken promises come from five known issues: [a leader that cannot force](bugs/leader-that-cannot-force-keeps-the-lead.md), [a blocker's wait](bugs/blocker-sometimes-waits-out-the-silence.md), [one late lock](bugs/late-on-overloaded-machines.md),
[repeated ids](bugs/rollback-repeats-an-id.md), and [the order of waiters](bugs/older-waiter-is-served-after-a-younger.md).
Those not checked need far more hosts, long or badly damaged logs, a VM's generation, a lying server, a last call, an old MariaDB, or a database that moves. It used no gRPC, and no Rust program of its own.

## The seeds
Each batch began at `--seed 880000000`.

| flags | seeds | failures |
| --- | --- | --- |
| none | 20,000 | [a deaf host](bugs/deaf-host-passes-for-overloaded.md) |
| `--defaults` | 20,000 | a deaf host; [a late decision](bugs/decision-waits-behind-a-servers-records.md) |
| `--defaults --failover` | 10,000 | [crossed claims](bugs/founder-and-standby-refuse-each-other.md), twice; [a late roll call](bugs/roll-call-waits-for-a-failed-dial.md); a late decision |
| `--defaults --revert` | 20,000 | [a held-up fence](bugs/comparing-host-holds-up-a-fence.md) |
| `--defaults --revert --amnesia` | 10,000 | [a restarted store](bugs/rollback-elsewhere-restarts-a-store.md) |
| `--defaults --failover --revert` | 10,000 | none |
| `--vetoes` | 10,000 | [a veto that was called a failure](bugs/late-prepare-hides-a-veto.md) |

These were found after the last fixes, so all are open. The tests of the fence and of the restarted store still play their seeds. The fixed seed 460, and seed 2077, each failed on an earlier commit and pass now, perhaps only because they have shifted.

## The independent checks before it
Three checks of `d64862be` found 18 bugs: seven in the clients, eight in the operator's tools and three in the core. Three more attacked the fixes of those, for 6 to 21 minutes each, and found 12 more, of which the fixes had caused nine.
Each is fixed or a known issue. [A leader's making way](bugs/ward-that-made-way-deposes-every-successor.md) and [one rule for PostgreSQL's rows](bugs/parallel-tasks-race-between-their-calls.md) were undone.
Nobody has attacked the repairs that followed: Rust's retry in `d8d452d8`, and the last ones of PostgreSQL, Python, Java and failover.

### Leads that nobody has followed
- A veto's wait of 3 s and a force's patience of 2 s may together exceed the 5 s of a decision.
- A host that never ran may stay closed if it and one guardian both have empty disks. If a guardian of such a host dies, perhaps neither can be removed.
- A server's write that waits for room may block its reads too.
- After a forbidden or invalid `SET plpgsql.*` through the proxy, that client's later statements fail.
- `CREATE FUNCTION` with `REVOKE` waits for every running user of any function.
- Java's veto does not follow writers that are reached through operators, casts or nested domains.
- Reads after the proxy has restarted with a transaction in doubt were not tried.
