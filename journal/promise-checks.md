# The checks of the promises

[The saved list](../dev/audit/promises.md) is checked from outside by somebody who wrote none of the fixes. Every run is here, the failing ones too.

```sh
sudo scripts/audit --seed 1 --earlier ./amalgam-7223469    # its last lines give a verdict for each number
```

All runs before e8edf107 had one busy machine of 32 cores, with builds of the profile `quick` up to bc0829a9, debug builds after that, and a release build at 4923c7d4. Findings about time are therefore weak both ways.
From 094eee6 until 0.2.0 a scenario ran with the defaults, and as `NAME+log` with `machines_are_never_set_back`. Before that only the second way existed, and now only the first does.

## After the last fixes
[The final check](final-check.md) has those runs.

## At 453e84da
**Three independent checks of up to an hour each found 22 new bugs:** ten in the clients and connectors, ten in the operator's tools, and two hangs in the core.

| record | work | faults | result |
| --- | --- | --- | --- |
| the core, with six replicas | 55,346 tries, 26,876 commits | 133 rounds, with torn writes, failed flushes, clock jumps, 11 bursts and 33 rollbacks | No loss or mix. 22 ids were given out twice |
| the proxy, on PostgreSQL 15 and 18 | 3,370 commits, 7,759 unlocked reads | 206 | held |
| JTA on MariaDB, PostgreSQL and a store | 793 writes, 2,263 reads | 64 | held |
| the gateway, with each request repeated | 5,854 requests | 60 | held |
| the operator's commands | about 19,800 commits | 40 restores, 8 rescues, 2 upgrades from f5844a5e | no loss or mix |

These records reached only about 116 of the 313 promises that an independent list takes from the brief and the manual.
Recovery within 5 s of a burst could not be judged, at a load average of up to 76. Two locks beside hung disks were held for 8 s, which did not repeat in 38 tries. Two took 6 s after a power loss, with round trips of 180 ms.

**An hour's soak** was `amalgam bench --hosts 6 --services 3 --rate 150 --seconds 3600 --seed 77`, as a debug build on three crowded cores. Its 490,521 commits passed all checks, but 1.28 million tries aborted, nearly all as `overload`.
Each daemon had 30 MB after a minute, 50 after 13, 56 after 37 and 67 after 49, and 75 to 83 in the last minutes, when the overload was worst. Services went from 15 to 19 MB.
That load keeps touching new keys, a million in all, and a daemon's index grows with its 38 MB of live records. So the run shows neither a leak nor a bound.
A second soak of 40 minutes had 1,000 keys for each service, and a build with about half of the later fixes. Daemons had 35 MB after 5 minutes, up to 51 in an overload, and 39 to 45 at the end. The disks stayed between 194 and 261 MB in all. Its history was not checked.

What these checks, and those of the fixes, have found:
- A standby whose `log_mib` is up to twice its service's size is still called ready, takes over, and refuses writes.
- A healthy service that takes over 5 s in `recover` is evicted again and again, so a planned move takes three times as long.
- With an edge host that is not the last, `restore --machines` shifts every host, and puts a guardian on the edge machine.
- A call that has inserted a row with a serial key overwrites another call's update of that row, and commits.
- An unlocked read of a parent table misses an acknowledged commit in a table that inherits from it.
- Parallel handlers still lose an update one hop away, if the store's setter looks at the key before it writes.
- `rotate --authority` deletes the old key when only its arbiter has the new authority, and without that host no command works.
- A shielded task that waits for a cancelled sibling keeps its aborted transaction's locks.
- A Python handler's loop.call_later outlives its abort, and overwrites a later commit.
- A locked reader sees a function from before a migration and rows from after it, and commits.
- A write that reads FOR UPDATE through a view counts as no read, so overlapping calls lose an update.
- A Java pool that starts beside an ordinary bulk writer on MariaDB refuses all work while that goes on.
- A Java pool's check for searches erases a statement's warnings, and FOUND_ROWS() after a comment with a semicolon.
- `fleet reopen` fails if it gives a seat to a host that was replaced earlier and has not restarted since.
- Each time a standby's process hangs at its start, the next such failover takes twice as long, for the daemon's life.
- asyncpg's cursor.forward() fails through the proxy.
- A last resort from empty replicas begins at term 1000 whatever the log had reached, so ids repeat and `outcome` is wrong both ways.
- A `reopen` after a last resort, before the dead ward is replaced, stops all backups, and then closes healthy hosts.
- After a later last resort, `outcome` calls a commit aborted whose loss `accept-loss` had accepted.
- When the round trip to a majority rises by 125 ms, as when a near guardian dies, almost nothing begins for 17 to 25 s.
- Beside one cut link, `outcome` calls a lost commit aborted although its birth host has already found the loss.
- A CALL or LOCK TABLE that runs while one PostgreSQL table is restored makes the pool accept the loss for good.
- A pool refuses all work after the program has replaced a table through that pool, by a function or a swap of schemas.
- An enlisted MariaDB branch's receipt deadlocks with a plain mariadb-dump, and the transaction aborts as failure.
- With binlog_format=STATEMENT, every transaction that enlists a MariaDB connection now aborts as failure.
- A PostgreSQL table with enlisted connections' commits is served after a restore of that table alone.
- A transaction that waits behind the pool's own rebuild of a table aborts as failure.
- After a plain suspend, a transaction that is over 2 s old aborts at once when it waits for the one that was handed over.
- A birth host that can poll a majority but not force on one keeps the lead, so its commit stays undecided beside five sound guardians.
- After `fleet refound` from a busy ward's whole log, its new guardians falsely say that commits may be lost.
- An earlier UPDATE that lists an absent key hides a lost update of the row that then draws that key.
- A Python owner beside its own task still loses an update if it reads by `gather` or `wait_for`.
- Sound parallel work that committed before is now vetoed for good, even under `transact`.
- One abort wedges a Python server whose rate limiter gives its permit back by a timer; and some timers still write after an abort.
- After a pause of 1.5 s at busy PostgreSQL rows, cycles of two stand for 3 to 8 s and commits stay near 1 a second.
- A handler's second commit through the proxy now commits by itself, if the handler got its token from `carry`.
- One request that reads, finds nothing and raises makes the proxy refuse its process's plain writes for good.
- The alarm of a blocking `carry` makes another transaction raise `Timeout` although it has committed.
- The alarm of a blocking `carry` leaves a psycopg connection unusable.
- A Java program that enlists its own PostgreSQL connection is refused after it remakes a table on that connection.
- A restored fleet forgets outcomes that an unsettled host needs.

## Why some scenarios fail now and then, at 453e84da
These runs had debug builds of that commit or a little later, and four cores that others also used, at a load average of 30 to 120. So they show how each scenario fails when it is short of CPU, and not that it passes otherwise. No history had a lost, mixed or stale value, or a false victim.

| scenario | failed | cause |
| --- | --- | --- |
| `long_logs_restart` | 1 of 2 | No service was late, so [that fix](bugs/services-return-late-from-long-logs.md) holds. The cluster was overloaded before the fault. Its late probes waited 5.0 to 5.1 s to begin, and then had their locks within 80 ms. That is [the open bug](bugs/late-locks-after-a-blackout-of-six.md) of the next row |
| `blackout_leaves_one_of_six_down` | 1 of 1 | Late probes waited 5.0 to 7.8 s to begin, while about 100 newer transactions passed each. Their calls took at most 340 ms |
| `healthy_contention` | 1 of 1 | It committed 290 a second of 800 from the start, so its queues filled in 2 s |
| `birth_hosts_lost`, `larger_gridlock` | 1 of 1 each | They ask several times what these cores can do. Not traced further. In the second a decision took 13 s |
| `postgres_stalls_at_busy_rows` | 3 of 3 | **[Not only the machine](bugs/postgres-rows-thrash.md).** One run committed all 55 a second before the pause, and about one after it. Cycles of two stood for up to 8 s. One adapter made 38 looks at its waits in 10 s, and 416 probes for sharers within those looks. Each aborted waiter also costs a new backend, which repeats the checks of the catalog |
| `postgres_successor_on_an_old_database` | 3 of 3 | Each had such a late cycle. In one the successor gave another true reason for its refusal: transactions were left prepared, since the backlog outlasted the scenario's rest of 2 s. That may be the earlier failure too |
| `news_is_held_up` | 2 of 2 | A lost lock counts only if a writer commits before the reader hears of its abort. In one run 536 of 1,260 readers got no answer at all, and 439 heard first: at the median after 0.3 s, against the writers' 0.65 s |
| `learners_outlive_replicas` | 2 of 2 | Half of its 640 transfers had not begun when their host died |
| `convoys_and_chains` | 1 of 1 | In two convoys the slow holder was not the first to get the lock. So it was a stall at a hot key, which is a known issue, and they turned away 466. A true convoy turned away 6 as it drained |
| `tower_hears_late` | 0 of 1 | The rule took a handler's sleep for a wait, and [is mended](changed-tests.md#the-audits-excuses-after-453e84da) |
| `failover_after_the_last_resort` | 1 of 2 | **[A new bug](bugs/false-alert-after-a-last-resort.md).** Three exact copies of the log that was kept raised the alert about lost commits. A script that keeps the ward busy as its guardians die shows that in 2 runs of 2, and not with an idle ward |
| `cycles`, `birth_host_and_participant_lost`, `forgotten_locks`, `no_majority`, `cycles_beside_cut_links`, `machines_are_replaced` | 0 of 1 each | Their earlier failures stay unexplained |

**41 more scenarios** ran at 4f64e031 with seed 2, and 39 passed or showed only their known issues. In `reverts_among_six` and `memory_is_lost_among_six`, which ran side by side, one owner each heard of its timeout over 2 s late, and one heard `unknown` with no fault. Their drivers were then about 15 s behind. That was not traced further.

**The power loss under the standard mix,** as in `replay/power_loss.rs`, took 14, 19 and 20 s to commit all that it had held up. With a hottest key of 2 a second it took 2.9 to 3.4 s. Either way the first commit came within 1.8 s. With no fault at all, but beside two other clusters, that mix had a p99 of 35 s. So the rest is the hot key's backlog, and that test cannot have a limit of 5 s on a crowded machine.

Many of the new tests for the operator's tools, PostgreSQL, the SDKs and admission were never run without their fixes, even where a bug's file says that it was played in a test.

## The fixes after 1b8ef2bc
**Outside reproducers, at bf3bc638,** with a debug build beside the whole test suite: none of the 216 shows its bug, and all their controls pass. A few still get only a refusal or a better message. Of 14 older ones 13 pass, and the other needs a binary of 7223469.

**26 scenarios of the audit** ran on that build with seed 22, at a load average of 40 to 65, and 23 passed. Both with rollbacks [gave an id out twice](bugs/rollback-repeats-an-id.md).
`last_resort` now fails `outcomes_are_remembered`, since 4,403 aborts are later called unknown. `resolve` is [now meant to say that](bugs/sdks-call-a-lost-commit-aborted.md) of what the last resort may have lost. [A later check](changed-tests.md#the-audits-excuses-after-453e84da) found no other cause.

**Four independent checks attacked the fixes,** for 30 minutes each, and found 30 more bugs. The fixes had caused 22 of them, and [one change was undone](proved-ids-and-rechecks.md).
A fifth was interrupted, and ran nothing. So nobody has attacked the fixes to PostgreSQL, the SDKs and the operator's tools since f401f7f5.
Nor has anybody attacked Java's last seven repairs, Rust's doors, outcomes after `accept-loss` or `refound`, `rescue`, or the guardians' copies of configs. The whole audit, the planted bugs, `scripts/test-upgrades` and the suite on two cores were not run.

At a load average of over 100, two tests of `replay/power_loss.rs` took 16 and 19 s where 5 are allowed. One of them then took 2.5 s alone, and both passed at a load of 35. The cause was not traced further.

The adapter's leads were followed later. Three held: [a lost update](bugs/postgres-generated-key-hides-a-lost-update.md), [an unlocked read](bugs/postgres-unlocked-read-misses-an-heir.md) and [the unset setting](bugs/postgres-unset-setting-reads-as-empty.md).
An unlocked `UPDATE` waited for a rolled-back `INSERT` in six forms, Knex committed after a failed nested transaction, and a held cursor of 300 MB was refused. By reading, the veto of two calls that scan and insert, and the `ROLLBACK` that fails, are as the manual says.

Leads that nobody had followed:
- Lowering `log_mib` under a running store may close it at each write. A service does not fail over from a full disk or a crash loop.
- A config with its own `metrics` port may fail the pods' probes. A repeated `fleet add` once said, falsely, that the host had just started.
- Through the proxy, an unset custom setting read `''` after another client had used it. An unlocked `UPDATE` passed another transaction's rolled-back `INSERT`. Before savepoints worked, Knex's `commit()` once returned with nothing committed.
- Java's `Votes::checkpoint` may drop a counter of 1b8ef2bc if it runs before the first new step. `SET client_min_messages = debug5` once failed a Java commit beside a synchronous standby.
- From reading the adapter: `is_lost` assumes that an update by key misses rows which another call has inserted with generated keys, so **it may lose an update**. Parallel calls that scan and then insert may be vetoed needlessly.
- Likewise: an unlocked read passes an unfinished commit after 200 ms, which may miss a trigger's writes. A pool's `ROLLBACK` can now fail. A large cursor `WITH HOLD` is read into the proxy's memory.
- A rollback of a gateway's machine and clustered JetStream are untried. A Python `transact` within another was tried later. It commits by itself in each try of the outer one. If it needs that one's lock, nobody reports the wait, and the outer one times out.
- The test of a backup beside an unstarted host with five guardians passed without its fix. It now kills a true guardian, and was not run without the fix again.

## At 1b8ef2bc
**Three independent checks of an hour each found 44 new bugs:** 25 in the clients and connectors, 15 in the operator's tools, and 4 in stores, checkpoints and failover. Each has its file.

One of them recorded 162,317 tries with 73,337 commits on 6 to 12 hosts, under 449 faults. Those included rollbacks, torn sectors, failed flushes, unreadable blocks and jumping clocks. No commit was lost, and no owner saw a mix. It lost a quarter of its hour to interruptions.
It judged a list of 313 promises:

| verdict | promises |
| --- | --- |
| held, many of them in only one or two probes | 212 |
| held only in the case that once broke them | 31 |
| broken in this record, in a case, or by a new find | 15: R1, R10, R23, R28, R58, R72, R111, R121, R124, R132, R138, R235, R237, R254, R308 |
| broken by the known issues, and not run again | 40 |
| unclear | R45 to R47 |
| no client can see it | R13, R15, R16, R59 |
| not reached | R60, R69, R95, R96, R137, R180, R189, R296 |

The unclear ones are about time. 109 transactions took over 5 s in a rush of 400 owners beside an outage, and one decision took 5.9 s when all daemons restarted on crowded cores.

**72 scenarios of the audit** ran with seed 21 and a debug build, at a load average of 50 to 80. 64 passed. Seven of the nine with rollbacks [gave an id out twice](bugs/rollback-repeats-an-id.md). In `postgres_stalls_at_busy_rows` only 9 of 219 committed in time.

## After the first fixes of f5844a5e's bugs
**Outside reproducers, at 26be99c6,** with a debug build, four at a time beside the whole test suite: 213 of 216 no longer show their bug. Some of those now get a refusal or a better message, and still do not work. Their controls ran only on earlier builds.
- [Two added hosts](bugs/unstarted-hosts-keep-the-cluster-closed.md) and [an empty log in an upgrade](bugs/empty-log-is-upgraded-alone.md) still show.
- [A slow service](bugs/slow-service-holds-back-all-owners.md) still held owners back on that crowded machine: 73 transactions never began. On eight cores of its own it did not, in two runs.
- Of 14 older reproducers, 13 pass. The other needs a binary of 7223469, and was not run.

**Eight independent checks attacked the fixes,** for 10 to 25 minutes each, and found 46 more bugs. The fixes had caused many of them. Each has its file.
The proxy's rules for what a function does to settings and sequences failed three checks in a row. They guess from the function's source, and each mended guess missed another form.
A check of the core found nothing in 17,500 commits under faults, some beside daemons of f5844a5e, and 780 new seeds.

Nobody has attacked the fixes since c70f80fc, nor the last ones to Java's pool. The daemon's limits, `crates/tower`, the files in `deploy` and the log's unreadable mirror were only read. The audit was not run whole, and the test suite did not run on two cores.

Of its two leads, [ids far ahead](bugs/far-id-stayed-undecided.md) were a bug. A Rust handler's `LISTEN` does not outlive its transaction.

## At f5844a5e
Three independent checks ran on real processes, each on three cores of a crowded machine. They found 24 new bugs, which have [their files](bugs/README.md).

| part | what ran | what the records showed |
| --- | --- | --- |
| the core | 13 loads on 4 to 12 hosts: 100,563 tries, 62,997 commits and 349 faults, 77 of them rollbacks | No lost commit, stale read, mix or false victim. Readers were told "committed" and later "aborted", and rolled-back machines gave ids out twice |
| clients | About 48,000 transactions that mixed stores, HTTP, gRPC, the gateway, PostgreSQL and MariaDB, with kills, pauses and 59 promotions | No lost commit and no trace of an abort. That checker was not tried on a planted fault. 46 timeouts of one run were not traced |
| the operator's tools | About 790 cuts, 43 restores, 260 rescues, 36 upgrades from a3d0c0d2, and 160 restarts host by host | Nothing beyond the finds |

The core's record was judged against a finer list of 313 promises, and reached 176. Of the 313, 113 held, many on one or two probes. Eight were broken in the record, and 121 by known bugs whose cases were not run again. No client can see four.
The 67 that were not reached have these numbers in that list: 60, 69, 89, 95, 96, 100, 135, 137, 148, 150, 151, 156, 157, 159, 160, 163, 164, 167, 169, 170, 171, 172, 173, 180, 183, 184, 185, 189, 190, 195, 198, 199, 200, 201, 202, 204, 205, 206, 207, 208, 210, 212, 213, 214, 217, 218, 224, 231, 250, 252, 253, 255, 256, 264, 268, 271, 275, 277, 278, 280, 286, 287, 289, 295, 296, 299, 306.

Not tried: torn sectors, rollbacks of owners, and the Debian package. Leads that nobody followed:
- After round trips jumped from 0 to 160 ms, one host held transactions back for 12 s.
- A service may never fail over if its host's disk stays full, or if its process restarts every second.
- After `fleet refound`, backups may fail until the dead host is replaced.
- A paused daemon may write into the directory of its replacement on the same machine.
- `Waits::lock` can answer `overload` without dooming its transaction. By a later reading, it now dooms it.

## At 59e5f5b5, on an idle machine
This repeats [the independent scenarios for failover, the gateway and the roll call](audit-of-failover.md), and five older ones, after the last fixes. It is not the whole audit, and an author of those fixes started it.
It used a release build without LTO, the real disk, seed 21, and five scenarios at a time.

**All 28 scenarios passed,** with 170,435 commits, 865 faults, 387 moves and 49 failovers. `convoys_and_chains` refused nobody.
`birth_hosts_lost` missed aims that are no promises: bystanders' worst p99 was 109 ms, not 50, and callers of a lost host had their answers after 1.0 to 2.2 s, not 1. `long_logs_restart` was not repeated, and its bug is open.

## At e8edf107, on an idle machine
This check was by somebody who wrote neither the product nor the audit. It repeats scenarios that had failed on the crowded machine, and some of reverts and lost memory. It is not the whole audit.
It used a release build of e8edf107 without LTO, the real disk, seed 21, and two scenarios at a time on 32 cores. The load average was 7 to 21, and no sleeper woke more than 8 ms late.

**15 of 17 scenarios passed. No history had a lost, mixed or stale value, a late decision or a false victim,** in 185,622 commits, 952 faults and 72 reverts.

| scenario | result |
| --- | --- |
| `convoys_and_chains` | **Failed.** [One draining convoy turned away 34 owners](bugs/draining-convoy-still-refuses-some.md). Seeds 22 and 23 passed, which does not clear it. 867efd1f passed all three, so this is a regression |
| `long_logs_restart` | **Failed.** [A wiped host's services answered 7.2 s after the power loss](bugs/services-return-late-from-long-logs.md). 867efd1f broke the same rule. No lock was late |
| `blackout_leaves_one_of_six_down` | Passed, and with seeds 22 to 25 too |
| `healthy_contention`, `cycles`, `cycles_beside_cut_links`, `birth_hosts_lost`, `birth_host_and_participant_lost`, `python_under_kills`, `postgres_stalls_at_busy_rows` | Passed |
| `news_is_held_up` | Passed, with 258 lost locks where it needs 100 |
| `memory_is_lost_with_a_disk`, `memory_is_lost_with_stores`, `memory_is_lost_among_six` | Passed |
| `reverts_while_memory_is_recovered`, `reverts_among_six`, `reverts_that_go_unnoticed` | Passed |

The audit also prints targets that are tighter than the promises, and fail no scenario. These were missed:

| scenario | what | took | target |
| --- | --- | --- | --- |
| `birth_hosts_lost` | a lost host's callers have an answer | 1.1 to 2.2 s | 1 s |
| `birth_host_and_participant_lost` | the same | 1.01 to 1.22 s | 1 s |
| | its locks are free, also on the participant that was lost | 0.56 to 1.53 s | 0.5 s |
| `cycles_beside_cut_links` | p99 until a victim is told | 447 ms | 250 ms |
| `convoys_and_chains` | bystanders' p99 in the worst second | 142 ms, and 61 ms at 867efd1f | 50 ms |

## At 2a66c077, with six replicas, backups and the new store
This check was by somebody who wrote none of the product. It followed the code from 971cd09c, at a load average of 60 to 540. The builds were debug builds until c7aae107, and release builds without LTO from then on.
One batch of 34 scenarios and the runs of the full disk had the real disk, and the others kept their disks in memory.

**No history had a lost, mixed or stale value or a false victim,** in over 300 runs with over 880,000 commits, 7,700 faults and 600 reverts. They held over 380 restores, 44,000 scans, 1,700 reads of large values, 7,600 deliveries of events and 4,100 idempotent requests.
The three scenarios that lose a commit beyond the bound on bad disks still do. They have three or four replicas, and six bore a clone beside a bad disk.

Not every scenario ran: those for upgrades, the package, alerts and the largest loads are among the ones that did not. At c79bfbe1, 37 of 41 scenarios with faults or new features passed, and 1 of 6 that are mainly about time. After one more change to the overload control, 11 ran at 8d4a627a, and all passed. So did 10 at 2a66c077, after four more fixes.
P104, P105 and P111 have no scenario, and no scenario lets an idempotency key expire. Scans, events and idempotent requests ran only from Python.

### How the new features are judged
Scans and large values got no rule of their own. The Python service keeps some cells as the sum of a range, where only the scan's lock keeps two adds apart. It keeps others beside a large value whose every byte follows from the cell.
So a phantom shows as a lost update, and all the old rules apply, including those for cycles.

Cuts are taken every 50 ms while hosts fail, and the command is killed now and then. Twelve of them are restored as clusters and as single services, mostly those nearest to a fault. A cell's restored version tells which of its commits the cut has.

| planted or hand-made fault | caught by | missed by |
| --- | --- | --- |
| `recovery-hears-one-less` | `six_lose_power_and_two_disks` | |
| `return-unproved` | `reverts_among_six` | |
| `no-fence` | `memory_is_lost_among_six` | `store_on_six_slow_disks`, `growth_under_kills` |
| `cut-without-markers` with `cut-unchecked` | `cuts_are_consistent` in `backups_under_kills`, but just once in 12 cuts | |
| writers ignore scans | the rules for cells, in `store_under_kills` | |
| one append in 20 has a wrong byte | `only_commits_are_seen`, in the same run | |
| one event in 100 is dropped | both rules for events, in the same run | |
| one result in 50 is not kept | `orders_take_effect_once`, in the same run | |

The other two rules for cuts have rejected only doctored histories. No fault was planted for the proxy, `amalgam abort` or the relays of fences.

### What it found
| finding | |
| --- | --- |
| [A deadlock between two scanners stood until a third ended](bugs/cycle-behind-a-slow-scan.md), which broke P3 with no fault | fixed in c7aae107 |
| [A draining convoy turned away over half of its owners](bugs/draining-convoy-refuses-owners.md) | fixed in 7522e0a8. `convoys_and_chains` still failed both later runs on crowded cores, as 867efd1f failed its one |
| [A store went on refusing writes after it had filled its disk](bugs/store-stays-without-room.md) | **open** |
| [Six replicas free some locks late after a power loss](bugs/late-locks-after-a-blackout-of-six.md) | **open** |
| Six replicas with one host down and two empty disks wait for an operator | by design, and now in the fault model |

### The other failures
None of them is cleared by a later pass. Those about time need a machine that runs nothing else.

| scenario | what failed |
| --- | --- |
| `blackout_leaves_one_down_by_default`, `stopped_hosts_wait_for_nobody`, `last_pages_are_lost_with_no_operator` | as their known issues say |
| `healthy_contention`, `cycles`, `birth_hosts_lost` | `overload` in every run but one of `cycles`, and late locks in the last. 867efd1f failed the first too, and did not run the others |
| `birth_host_and_participant_lost`, `long_logs_restart` | locks that were freed after more than 5 s, in two runs of three and in the only run. The second also had two services that were back late |
| `postgres_stalls_at_busy_rows` | 4 of 245 committed in time. On quieter cores it passed, as 867efd1f did |
| `buried_cycles` | a member of a ring was turned away, before the fix for convoys |
| three of lost memory | timeouts that were heard after 2.1 to 2.3 s. In the two that were examined the driver was 4 to 9 s behind |
| `tower_hears_late` | a cycle of 3 s by the rule, but a handler slept for 2.9 s of those before its nested call. The rule cannot see that, and is unchanged |
| `postgres_successor_on_an_old_database` | once, the successor had not said within 3 s why it was refused. It told no stale value. That is not explained |
| `news_is_held_up` | 12, 0 and 6 lost locks where it needs 100, so it tried little. That is fewer than in earlier checks, and not explained |
| five others | too little happened for their floors |
| six runs | a fault landed 30 to 35 ms late, and in `cycles_beside_cut_links` one member of a ring also heard `failure` |

### Changes to the checks
- `sizes_at_their_limits` demanded that a value of 525,000 bytes is refused. Values may now be larger, so it demands that of a key.
- The new scenarios of a power loss first demanded that six open by themselves beside two empty disks, and failed. They now demand that the group asks for the operator's word, and opens on it.
- `outcomes_are_remembered` lets a reverted machine give a commit's id to an owner who is shown nothing. In `store_beside_reverts` it found no such commit four times, since relays and orders are not in the history. With those it now excuses such an owner during the revert.
- `no_false_alarm` excuses a veto of the very transaction that `amalgam abort` named.
- With six replicas, two dead hosts no longer excuse a late decision in the scenarios of the audit's own driver.
- Three new scenarios failed by their own mistakes: a `replace` that was rightly refused, load that began before its service, and a restore of a service that had no records yet.

## At 88fc2ed3, with the commit of one force
This check was made by somebody who wrote none of the product. It followed [the new commit](../docs/commit.md) from its first build to 88fc2ed3, with debug builds, on 6 to 26 cores at a load average of 20 to 190.
Most runs kept their disks in memory, since the shared disk was swamped. Those at f255c65a, the first six at e5be03a7, and the long batches at 0c038a13 and bedf036b had the real disk.

**No history had a lost, mixed or stale value or a false victim,** in about 300 runs with 1.5 million commits, 12,000 faults and 1,360 reverts. The three scenarios that lose a commit beyond the bound on bad disks still do.
Every scenario ran at least once, but not all on the last build. At bedf036b all 31 scenarios of reverts, lost memory and upgrades passed. After two more changes to the core, 14 scenarios ran at 88fc2ed3, and only `long_logs_restart` failed.

A run broke P1, P5, P7, P8 and P89, all in those three scenarios. Runs also broke P2, P3, P4, P17, P19, P20, P39, P42, P44, P49 and P76 by their rules about time and overload; P4 is there only for late timeouts. The fleet commands that gave up on the first builds broke P52, P53, P54 and P56.
P10, P63, P64, P73, P91, P92, P97 and P98 have no scenario, and P96 has none with a streamed body. Nothing was seen against the others.

**The check is no proof.** Five ways to a lost commit, a mix or a stale veto were found by scripted tests and closed in 70cbd36f. The 140 or so runs before that had met none of them, and no run met the fault that 88fc2ed3 fixed.

### How a real machine is reverted
The earlier scenarios put back a disk and a marker, but started new processes. A machine that keeps its memory does not know that it has restarted, and that is the fault which the commit must bear.

A preloaded library halts every thread of a process and forks a copy. The audit notes the machine's files and the unread bytes of its sockets. To revert, it kills the processes, mends the files in place, and lets the copies go on.
The daemon, three services and three owners go back together. Random numbers repeat, and in half of the reverts the daemon's clocks go back too. A TCP connection on which anything has moved gives its old bytes once more, and then breaks.

A revert goes back by 2 to 400 ms, plus the pause of the snapshot. The daemon forces by threads, since a fork does not copy an io_uring. PostgreSQL and the driver's own owners are not reverted.
An owner that goes on twice leaves two records of one transaction. If both asked to commit and were answered, the answers must agree.

| a3d0c0d2, with the audit of 32c84885 or just before | runs | reverts | what they gave |
| --- | --- | --- | --- |
| with `machines_are_never_set_back` | 4 | 123 | **every run** lost updates, read stale values and showed owners a mix |
| with the defaults | 10 | 187 | no lost, mixed or stale value. The first run broke three rules through the rig's mistakes, which are below. Two more heard of timeouts 2 to 3 s late, at a load of 130 |

### The new scenarios can fail
Each bug was switched on in real daemons, for one run.

| planted bug | caught by | missed by |
| --- | --- | --- |
| `return-unproved` | `reverts_of_busy_machines`, and the counts of `reverts_with_counters` | |
| `one-witness-proves` | `reverts_on_slow_disks` | `reverts_that_go_unnoticed` |
| `no-fence` | `memory_of_two_daemons_is_lost`, `memory_is_lost_again_in_recovery`, `participants_forget`, `upgrade_with_lost_memory`, and the bound of `memory_is_lost_with_counters` | the first form of `memory_of_two_daemons_is_lost` |

We had guessed that killing two daemons of a busy copyset would be enough to need the fence. It is not: on quick disks the replies are soon logged, and the third witness usually has the rest.
So the copyset that is hit now forces only every 60 ms, most work is born elsewhere, and the third witness is often silent. The runs at f255c65a and e5be03a7 had the weaker forms.

The rule for a handler's `confirm` has rejected only doctored histories. In 133 reverts just one handler saw the kind of mix that is now allowed, so real runs say little about `confirm`.

### What it found
| at | scenario | finding |
| --- | --- | --- |
| 0c038a13 | `long_logs_restart` | **Open.** Three hosts lose power and the fourth its disk, with 300 MB each. The three intact hosts serve again after 5.4 to 6.3 s, in three timed runs, and after 0.7 to 1.0 s on a3d0c0d2, in two that alternated with them. The comparison of logs waits 2 s for the host that rebuilds, and the fence then waits until that has opened |
| cc8b937f | `stopped_hosts_that_are_never_restored_wait_for_nobody` | **Open,** and now stated in the fault model. All hosts got SIGTERM under load. A birth host's guardians left first, a participant stopped in doubt, and its store stayed closed until that group was back. It failed in both of its runs |
| f255c65a, e5be03a7 | `fleet_grows_and_shrinks`, `guardians_move_in_a_storm` | A move under load took over 30 s. It was fixed in 705795f4 before it was reported, and both passed after that |
| a3d0c0d2 and later | `reverts_*` | A reverted machine gives out the ids of transactions again. No owner who was shown a reply or asked to commit was misled by that |

### The other failures
None of them is cleared by a later pass.

| scenario | what failed |
| --- | --- |
| `blackout_leaves_one_down_by_default`, `stopped_hosts_wait_for_nobody`, `five_replicas_lose_two_hosts`, `last_pages_are_lost_with_no_operator` | as their known issues say |
| `healthy`, `gridlocks`, `healthy_contention` | On crowded cores: 61% `overload`, too few waits, and 7 `overload`s. On six cores of their own all three passed, while a3d0c0d2 failed the first and the last there |
| `larger_gridlock` | a late cycle and 466 false alarms, on crowded cores. At a load of 29 it had a late cycle too, and met the limit of 8,192 requests on a connection, as in earlier checks |
| `forgotten_locks`, `no_majority` | Decisions and locks took 5.2 to 6.6 s, at a load of 160 to 190. In the first, daemons took seconds to start. Both passed twice at loads under 90 |
| `learners_outlive_replicas` | Three runs at loads of 57 to 156: one fault landed late, and then 18 and 76 waiters were left in doubt where it needs 100. It passed at a load of 23 |
| `news_is_held_up` | 31 and 52 lost locks where it needs 100, in two runs of four |
| `reverts_beside_a_restart`, `reverts_in_two_copysets`, `memory_of_two_daemons_is_lost`, `memory_is_lost_again_in_recovery`, `harms_with_three_replicas`, `fleet_grows_and_shrinks` | One run each had timeouts, a cycle or decisions that were late. Where we looked, the driver itself had stood still for up to 2.5 s. It no longer collects old garbage while it records, and no run has failed so since |
| `machines_are_replaced` | `fleet rotate` failed five times among kills, at a load of 160. It passed at 66 and at 30 |
| `tower_hears_late` | A daemon was killed from outside the audit while it was paused, in the second in which the shell that had started the batch ended. Its other runs passed |

**The rig had mistakes,** and what met them ran again once it was mended:
- The first run on a3d0c0d2 took two transactions with one id for one, and took a reverted owner's last word for its end.
- `reverts_beside_postgres` once heard "committed" of an aborted attempt that had been shown nothing. Most likely the probe that follows a revert had got its id, but probes were not recorded then. They are now.
- Handlers first confirmed between their read and their write, so two handlers of one transaction overwrote each other. That broke eight runs, which are left out of the totals.
- `a_machine_of_three_goes_back` did not give `init` the `--replicas` that it now needs.

The goals that fail no run were often missed. At a load of 30 `birth_hosts_lost` freed a killed host's locks in 65 ms, and a silent one's in 185 to 621 ms. Its callers waited up to 2.4 s for an answer, where the goal is 1 s.

### Changed tests
Nobody else has checked these.
- The `+log` twins are gone. Each scenario keeps the demands and floors of that twin, which were the stricter ones. The twin with five replicas is now `five_replicas_that_are_never_set_back_lose_two_hosts`.
- `a_restart_waits_for_nobody` now sets `coordinator_log = false`. **With the defaults that restart waits,** as `a_restart_waits_and_says_why` demands. On a3d0c0d2 it did not.
- `no_handler_sees_a_mix` allows stale values on a reverted machine or an old copy, and below one, unless the handler has confirmed them. Uncommitted values are never allowed.
- `outcomes_are_remembered` skips an attempt that was shown nothing and never asked to commit, if its host was reverted and a recorded commit has its id. `victims_were_in_a_cycle` counts the waits of every attempt with a member's id.
- `alerts_tell_of_closed_stores` failed, since one reboot no longer makes a restart wait. It now takes the power of a guardian too.
- `forces_are_counted` is no longer expected to fail.

## At fdd8b2ee
An author of the fixes ran the last checker's scripts, unchanged, on a release build with seed 370134. Only one change to the product came after it: [the undoing of a fix](bugs/python-middleware-hides-an-error.md) in Python's `Join`.
It had 26 cores at a load average of 50 to 145, beside the project's tests. Of 363 runs 326 passed, 12 failed as their known issues say, 12 as they did at 4923c7d4, and 13 otherwise.
The judged histories had 4,105,565 attempts, 1,156,399 commits and 3,726 faults, with no lost, mixed or stale value and no false victim. The three scenarios that lose a commit outside their history still do.

A run broke P1, P2, P3, P4, P5, P7, P8, P10, P17, P19, P20, P34, P39, P42, P44, P49, P51, P76 and P89. P4, P17 and P34 are there for one run in which an abort was heard 2 s late, a cycle stood for 3 s and an attempt failed with no fault.
P73 was left to [the alternating runs](cost-of-the-fixes.md). Nothing was seen against the other 70, and those of them that have a known issue are still broken. All six runs of `small_disk*` now pass, and so do four of `chaos` and 69 of 72 first reproducers.

The 13 broke rules about time, overload, false alarms or floors. To tell the machine from the fixes, twelve of them then ran on both builds side by side, with the same seed. That does not undo their failures.

| scenarios | fdd8b2ee | 4923c7d4 |
| --- | --- | --- |
| `healthy`, `bad_disks`, `birth_hosts_lost`, `one_disk_hangs`, `postgres_scans_and_absent_rows`, `upgrade_in_a_crash` | fail | fail |
| `birth_hosts_lost+log`, `one_disk_hangs+log`, `healthy_contention`, `news_is_held_up`, `tower_under_kills`, a bench with stolen time | pass | pass |
| `larger_gridlock`, which had one late cycle | not run again | not run again |

So on a crowded machine, with the defaults, honest work gets `overload`, a restarted service can take over 5 s to return, and beside a hung disk a decision took just over 5 s. Only the first has [a known issue](bugs/defaults-carry-less-load.md) of its own.

**Testers** attacked 4923c7d4 and then each fix, on real processes, with checkers of their own. The bugs' files say which found what. The last of them still found a bug in a fix, so expect more.
Three things that they saw once are not explained: late decisions in the test `the_fleet_grows_shrinks_and_restarts_under_load_and_no_promise_is_broken` at a load average of 600, a group without a majority for 15 s beside one dead host at a load of 100,
and a gate that stayed closed after the operator's word in one run of seven.

## At 4923c7d4
This check had eight cores of a machine at a load average of 60 to 180, a shared disk, and seed 4101. No existing scenario, rule or limit was changed.
It ran all 268 scenarios, 72 of the 73 first reproducers, and 27 runs of the kinds below. The histories that the audit's rules judged had 2,612,267 attempts, 1,146,222 commits and 3,084 faults, with no lost, mixed or stale value and no false victim.

A run broke P1, P2, P3, P5, P7, P8, P19, P20, P36, P39, P42, P44, P47, P49, P51, P76, P86 and P89. P10 and P73 were not met on eight cores. P40 and P67 were tried only in part with the defaults, since `operators_look_on` hung.
Nothing was seen against the other 68, P22 among them. Those of them that have a known issue are still broken, as in the table below.

### What is new
| scenario | what it gave |
| --- | --- |
| `begins_wait_half_their_time` (P22) | It passes both ways, for first tries and retries at a full host. A host that is short of processor time was not tried |
| `alerts_*` (P86) | A real Prometheus, with the rules' times shortened, saw all 17 alerts fire and all but `AmalgamSlowCommits` end after a cure. **A new bug:** with the setting, a host that died just after its plain server's first record was removed without being marked as unsettled. That repeated in 3 tries of 12, and in none if the host lived 2 s longer |
| `three_backups_start_after_reboots`, `a_machine_goes_back_beside_an_empty_disk`, `a_machine_of_three_goes_back` | **Each loses a confirmed commit,** as its known issue says, and is expected to fail. That commit is outside the history. The control `a_machine_of_four_goes_back` passes |

### What failed in the audit
The other known issues of `verdicts.py` failed as listed.

| scenario | why |
| --- | --- |
| `small_disk_on_one_guardian` both ways, `small_disks_under_four_writers+log` | A host stayed full, as before |
| `cycles_on_a_slow_network` both ways, `cycles_that_could_yield` | Four rings ended with an `overload` after 132 to 327 ms, where 100 are allowed |
| `convoys_with_quitters` | 12 honest waiters got `overload`, as before |
| `long_logs_restart` both ways | One `failure` each, of a service that was not back after 5 s, as before |
| `larger_gridlock` both ways | 31 and 36 `failure`s, since the driver's connection met its limit of 8,192 requests. No cycle was late |
| `postgres_behind_two_hosts+log` | One deadlock of PostgreSQL's own was reported as `conflict` |
| `python_under_kills` | Its floor: 86 heirs of 100. A second batch of clusters shared its cores then |
| `operators_look_on` | **The test is wrong:** it calls a restarted service without waiting for it, and then waits for ever. It was left as it is, and its twin passed |

### The tests that once needed virtual machines
Each machine had its own network, processes, identity and memory, and an ext4 disk that a loss of power shut down without a flush. All but `chaos` ran both ways.
`amalgam check` judged them all, and the audit's rules all but the series, the waits and the speed.

| run | what it gave |
| --- | --- |
| `scripts/series`, 16 hosts on four machines, with a cut and a loss of power of 4 s each | Clean. With the defaults it did not drain after the cut, and 5.6% never committed |
| Ten hosts on five machines: losses of power in turn, one with empty disks; seven cuts and kills | Clean |
| All lose power, three times | Nothing was lost or late. With the defaults the recorder took two hosts for silent for 7 s after their return, while they served 1,495 commits of others. That broke `no_false_alarm`, and is not explained |
| All lose power, and one machine stays down | **Decisions took 15 s,** both ways: [the known issue](bugs/power-loss-with-a-host-down.md) |
| `bench` with slow round trips and stolen time, with and without faults | Clean |
| `chaos` for 60 s with 4, 5, 8 and 12 hosts, 518 faults | Clean |
| P10: 20,000 waits and 50 cycles a second on 16 hosts | No waiter was lost and no cycle was late. With the defaults 18,784 waits stood, and 84 of 500 cycles had no victim, which failed the run |
| P10: 128 hosts at 300 a second, with a kill and a cut | All answers were right. With the setting it passed, and with the defaults 22% never committed |
| P10: 400 hosts at 300 a second, only with the defaults | **It collapsed** on eight cores: 32% committed, 39 decisions were late, and 532 locks stayed too long |
| P73: 8 hosts at 3,000 a second, and 40 at 6,000 | Medians of 15 and 14 s with the defaults, and of 14 ms and 9 s with the setting. The README's figures had 32 idle cores, so this neither confirms nor refutes them |

Of the first reproducers 68 passed, three of them once they gave the operator's word. The three collapses exited with 1, with no late decision or cycle; the first could not start in time. The script of the large outage breaks as before, and that of the hung disk too.

**The new rig had mistakes,** and what met them ran again once it was mended. After all lost power, two runs got back disks that were still shut down. The first forms of the scenarios that go back had a bad path, and then a restart that gave the old disks away.
The first form of `alerts_tell_of_lost_commits` waited for health beside a kept copy, and that of `alerts_tell_of_a_doubt+log` closed no store. One reproducer broke in its own proxy, and passed when run again unchanged. Nobody else has checked the new scenarios.

## Verdicts
These are from before the check above. 60 held, 26 are broken, and 4 were not checked. They rest on one pass over all 248 scenarios, spread over 0a941c9a and 13b8ca06, and on 80 runs at 1b719c1c and 8b60b61a. Later commits were not checked.
"Held" means only that nothing was seen. A promise with a known issue is broken, whether or not a run here met it; "seen" says that one did.

| | verdict | evidence |
| --- | --- | --- |
| P1 | **broken** | No run lost or mixed a commit, and neither an owner nor any of 85,000 doomed handlers saw a mix. Known issues: those of P7, and [set back handler sends what it read unpledged](bugs/set-back-handler-sends-what-it-read-unpledged.md) |
| P2 | **broken** | Seen: decisions of 7 s in `blackout_leaves_one_down_by_default`, [power loss with a host down](bugs/power-loss-with-a-host-down.md); `five_replicas_lose_two_hosts`, [three of five replicas wait](bugs/three-of-five-replicas-wait.md); the waits of P42 and P44; and decisions of 5 to 10 s on starved cores. Also [restart in an unannounced handover](bugs/restart-in-an-unannounced-handover.md), [outbid guardian waits for its own group](bugs/outbid-guardian-waits-for-its-own-group.md), [decision waits behind a servers records](bugs/decision-waits-behind-a-servers-records.md), [herd jams a narrow network](bugs/herd-jams-a-narrow-network.md) |
| P3 | **broken** | Seen: `larger_gridlock+log`, [knots on starved hosts](bugs/knots-on-starved-hosts.md); PostgreSQL on starved cores, [the search for sharers](bugs/postgres-sharer-without-a-key.md). Also [cycles in a rush](bugs/cycles-in-a-rush.md), [slow hosts delay their cycles](bugs/slow-hosts-delay-their-cycles.md), [herd jams a narrow network](bugs/herd-jams-a-narrow-network.md), and those of P36 |
| P4 | held | none of 67,000 victims was false |
| P5 | **broken** | None of 2.8 million answers was stale. Known issues: those of P7 |
| P6 | held | no kill, pause, cut or restart cost an answer |
| P7 | **broken** | Held for two bad disks of every kind, with three to six replicas. Known issues: [three bad disks across reboots](bugs/three-bad-disks-across-reboots.md), [cloned machine beside a bad disk](bugs/cloned-machine-beside-a-bad-disk.md), [set back with an odd number of replicas](bugs/set-back-with-an-odd-number-of-replicas.md), [epoch revived without a census](bugs/epoch-revived-without-a-census.md), [unheard resumption steps over a copy](bugs/unheard-resumption-steps-over-a-copy.md), [postgres predecessor without a mark](bugs/postgres-predecessor-without-a-mark.md) |
| P8 | **broken** | No run lost a commit. Known issues: those of P7 and P79 |
| P9 | held | `servers_of_every_style`, `own_servers_recover`. Neither the sharing of forces nor the shape of the tree was tried |
| P10 | not checked | the largest cluster under load had 48 hosts. The documents say that the aim is missed |
| P11 | held | in every scenario |
| P12 | held | 3,900 attempts ran on after losing a lock, and none saw a mix |
| P13 | held | 3,500 rejections |
| P14 | held | 2,900 unknown outcomes, and every attempt of the audit's own driver was asked about again. The day was not waited for |
| P15 | held | `transact_under_kills`, in Python only |
| P16 | held | abandoned owners in the storms; `an_owner_forks_and_dies` |
| P17 | held | `deadlines_are_kept` failed in two ways, which are told below: votes that took their 3 s, and aborts that a starved driver heard of late. A daemon that stands still was not timed |
| P18 | held | every restart |
| P19 | **broken** | Seen: in the wait of P2, in PostgreSQL's collapse, and an `unknown` on a swamped disk |
| P20 | **broken** | Seen: both convoys with the defaults on crowded cores, and `birth_hosts_lost` both ways; [defaults carry less load](bugs/defaults-carry-less-load.md). `healthy` and `healthy_contention` now pass both ways |
| P21 | held | `retries_at_a_busy_key` |
| P22 | not checked | |
| P23 | held | 460 heirs |
| P24 | held | `python_under_kills` |
| P25 | held | the storms, `oddities`, and the reproducer of a wide transaction |
| P26 | held | `volatile_only`, `one_client_floods`. The report of a loss was not checked |
| P27 | held | `handlers_reject_after_nested_writes`, in both SDKs |
| P28 | held | `sizes_at_their_limits` |
| P29 | held | `servers_of_every_style`. That a delayed server hears last was not timed |
| P30 | held | `own_servers_recover`, with and without offers and the coordinator log |
| P31 | held | the same, with lost and old disks, and `retire`. Pinning the log and retiring beside a doubt were not tried |
| P32 | held | `one_client_floods` |
| P33 | held | Python owners and stores in most of the audit's own scenarios, with the exceptions of P1 to P5 |
| P34 | held | `python_under_kills`, `tower_under_kills`, `responses_are_cached_or_cut` |
| P35 | held | kills, roles, an old disk and deferred constraints |
| P36 | **broken** | No read was stale. Seen on starved cores, **and worse than at bc0829a9:** [the search for sharers](bugs/postgres-sharer-without-a-key.md). That search has since been undone, so cycles through later sharers stand again |
| P37 | held | 2,800 faults |
| P38 | **broken** | `harms_*`, `two_bad_disks`, `*_three_disks` and `old_copies_wake` hold. Known issues: [unheard resumption steps over a copy](bugs/unheard-resumption-steps-over-a-copy.md), [epoch revived without a census](bugs/epoch-revived-without-a-census.md) |
| P39 | **broken** | as P2. Beside a hung disk all was decided in time |
| P40 | held | `no_majority`, `a_power_loss_takes_two_disks` |
| P41 | **broken** | The wait and its report hold with the setting, and the defaults do not have it. But a start also waits as in P2 |
| P42 | **broken** | Seen: `stopped_hosts_wait_for_nobody`, [whole group waits for the fleet](bugs/whole-group-waits-for-the-fleet.md) |
| P43 | held | in effect; the round trip was not timed |
| P44 | **broken** | Seen: the stalls of P47 and P49. Also [two bad disks beside a laggard](bugs/two-bad-disks-beside-a-laggard.md), [newcomer without its copy](bugs/newcomer-without-its-copy.md), [survivor wiped in the next epoch](bugs/survivor-wiped-in-the-next-epoch.md) |
| P45 | held | `old_copies_wake`, `old_copy_beside_an_empty_disk`, and the reproducers |
| P46 | held | `bits_rot_on_every_disk`, `another_clusters_files`, `last_pages_are_lost`. A failed fsync was not tried |
| P47 | **broken** | Seen: `small_disk*`, in which hosts stay full at rest, [no room for a checkpoint](bugs/no-room-for-a-checkpoint.md). Also [quota met in a rush](bugs/quota-met-in-a-rush.md) |
| P48 | held | `harms_with_wrong_clocks`, and the reproducer of a frozen clock |
| P49 | **broken** | Seen: `storm_3` waited for an operator after one old disk and a reboot, [two bad disks beside a laggard](bugs/two-bad-disks-beside-a-laggard.md). One, two and six replicas hold |
| P50 | held | `logs_and_memory_stop_growing`, for 50 s |
| P51 | **broken** | Seen: [readers force by default](bugs/readers-force-by-default.md). With the setting `forces_are_counted` finds one force for a commit and none for a reader. Round trips were not counted |
| P52 | held | `fleet_grows_and_shrinks`, `machines_are_replaced`, `guardians_move_in_a_storm`, with the exceptions of P1 to P5 |
| P53 | held | `fleet_grows_and_shrinks` |
| P54 | **broken** | `machines_are_replaced` holds. Known issue: [dead ward and dead guardian](bugs/dead-ward-and-dead-guardian.md) |
| P55 | held | the same; `debian_package`, `one_disk_hangs` |
| P56 | held | a rotation under load; a missing and a foreign certificate. An expired one was not tried |
| P57 | held | restored directories and another cluster's decrees. Two operators at once were not tried |
| P58 | **broken** | Its scenarios hold, also with a restart in mid-command, and so do its reproducers once they give the operator's word. Known issue: [survivor wiped in the next epoch](bugs/survivor-wiped-in-the-next-epoch.md) |
| P59 | held | `last_resort`, `last_resort_beside_empty_replicas` |
| P60 | held | `mistakes_are_refused`. Edge hosts were not tried |
| P61 | held | the same. A member that poses as another was not tried |
| P62 | held | `local_users_knock` |
| P63 | **broken** | The reproducers of invented waits pass. Known issue: [liars of many users can shield a cycle](bugs/liars-of-many-users-can-shield-a-cycle.md) |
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
| P75 | **broken** | `upgrade_*` read the logs of bc0829a9 with nothing lost. But that upgrade cannot go host by host, since the peers' protocol has changed. Older logs were not tried this time |
| P76 | **broken** | As in P2. On eight cores 17 probes of `birth_hosts_lost` were late too, and 12 at bc0829a9 |
| P77 | held | `values_look_like_the_log`, `strangers_pester_a_daemon`, and the reproducers of strangers |
| P78 | **broken** | The reproducers pass, though that of a removed key speaks an old version and shows nothing. Known issue: [stale host believes removed keys](bugs/stale-host-believes-removed-keys.md) |
| P79 | **broken** | `bits_rot_on_every_disk` and `*_three_disks` hold, now with the last page or file too. Known issue: [log ends without a mirror](bugs/log-ends-without-a-mirror.md) |
| P80 | held | an ignored `ROLLBACK`. A dropped statement was not tried |
| P81 | held | an old disk, a second service, a successor and a move, as no superuser. A standby was not tried |
| P82 | held | `postgres_scans_and_absent_rows`, `postgres_plain_reads` |
| P83 | held | `handlers_fail_or_dawdle`, in both stores, called and over HTTP |
| P84 | held | `servers_of_every_style`, for five reasons |
| P85 | held | a 500 and a request without a token, in both SDKs. A panic and gRPC were not tried |
| P86 | not checked | |
| P87 | held | `debian_package`, and the reproducer of a running host. Restarts by systemd were not tried |
| P88 | held | three seeds gave the same traces twice. `scripts/test` was not run on two cores |
| P89 | **broken** | The two reproducers of a reverted machine pass; the audit has no such fault. Known issues: [set back with an odd number of replicas](bugs/set-back-with-an-odd-number-of-replicas.md), [cloned machine beside a bad disk](bugs/cloned-machine-beside-a-bad-disk.md) |
| P90 | **broken** | `postgres_service_moves` holds. Known issue: [postgres predecessor without a mark](bugs/postgres-predecessor-without-a-mark.md) |

## Since bc0829a9
The check had 8 cores and then 16, beside other work at a load average of 40 to 220. Each control is a debug build of bc0829a9, with its own PostgreSQL adapter.
P89 and P90 are new. P38 and P54 now count as broken for their known issues, and P49 for a wait that bc0829a9 has too. No existing scenario, rule or limit was changed by this check.

### What is worse than at bc0829a9
- **PostgreSQL on few cores.** On two cores of its own, `postgres_stalls_at_busy_rows` failed both runs at 0a941c9a, with 334 and 387 commits. The control passed both, with 876 and 1,082, and so did the new daemon with the old adapter.
  After eff6d75a, on a busier machine, it failed all eight runs, with 233 to 538 commits, and the control all five, with 638 to 880. So [that bug](bugs/postgres-sharer-without-a-key.md) was smaller, and stood. The search was then undone, which did not make the scenario pass there. Two clusters on eight cores showed no difference.
- **A slower return from one jam.** With the defaults the second reproducer of a collapse committed 33% of its load, and the control 81%, in one run each. But the control had a late cycle and a late decision, and this build had none.
- **Perhaps a swamped disk.** With eight runs of `one_disk_hangs` at once, an owner on a sound host heard `unknown` in three, and in none of the control's. Beside eight more clusters it did in all. The mirror's second write is a suspect, and was not shown to be the cause.

### The new scenarios
| scenario | at bc0829a9 | now |
| --- | --- | --- |
| `last_writes_vanish_from_three_disks` | the group never came back | passes |
| `small_disk_on_one_guardian` | that host stayed full | so it did in one run of four |
| `small_disks_on_all_guardians` | they stayed full | so they did in three runs of four. In one that was looked at, a store with a checkpoint of 30 MB pinned 71 MB of 90 |
| `small_disks_under_four_writers` | all stayed full | so they did in two runs of three |
| `five_replicas_lose_two_hosts` | not run | fails with the defaults, [as expected](bugs/three-of-five-replicas-wait.md) |
| `five_replicas_lose_each_host`, `harms_with_five_replicas`, `upgrade_of_three_replicas_of_five`, `a_survivor_restarts_while_its_log_is_reopened`, `postgres_service_moves` | not run, so they have not been shown to fail for a bug | pass, but for the last on starved cores |

The small disks do not fail in every run, so `verdicts.py` cannot list them, and the audit exits with 1 when they do.

### Runs of the audit
No run had a lost, mixed or stale value, or a false victim. The full pass had 1,850,814 attempts, 963,686 commits and 2,840 faults. The known issues of `verdicts.py` failed whenever they were listed and ran, and are left out below.

| commit | seed | scenarios | what failed, and why |
| --- | --- | --- | --- |
| 939ca9a2 | 21 | 8 new ones, and 2 once mended | **The test was wrong:** the first form of `postgres_service_moves` left a service down |
| 0a941c9a | 21 | 66, five at a time on eight cores, beside reproducers | Five of the six with small disks. **A new bug:** 15 with PostgreSQL failed, some only by their floors and the others with late cycles and decisions, PostgreSQL's own deadlocks, and aborts that were heard of over 2 s late; one never ended. Beside those, `a_host_returns_with_little_calm` both ways. `one_disk_hangs`, see below |
| 0a941c9a | 21 | 23 | nothing |
| 0a941c9a | 21, 22 | 4 with PostgreSQL, each with a control, on eight cores and on two | On two, the stall as above, and once the floor of `postgres_comes_back_old` |
| 13b8ca06 | 21 | the 16 heaviest, each on eight cores | `larger_gridlock+log`, a late cycle. `birth_hosts_lost` both ways: honest work was refused, and with the defaults probes were late. The control fails alike |
| 13b8ca06 | 21 | 65, four at a time on six cores | `python_under_kills`, four late decisions while the driver was 22 s behind. **The rig:** a hangup from the shell that had started it killed paused processes of `operators_look_on` and `one_client_floods`. All three then passed alone, which does not clear the first |
| 13b8ca06 | 21 | 78, three at a time on ten cores | Both convoys with the defaults, 6 and 23 `overload`s; alone they pass, as the control does. `storm_3` waited for an operator; at f39720f4 it never ended in three more runs, one of them with the setting, nor in two of the control |
| 13b8ca06 | 21, 22 | 5 with small disks | one; they are counted above |
| f39720f4 | 21 to 24 | the stall of PostgreSQL, 8 times | all, as above |
| 1b719c1c | 22 | 48, eight at a time | `one_disk_hangs` |
| 1b719c1c | 12, 21 | the two that had missed their floors | nothing |
| 8b60b61a | 23 | 32 with bad disks, moves and reopenings | nothing |
| 8b60b61a | 23 to 33 | `one_disk_hangs`, 19 times | all |

**`one_disk_hangs`** breaks `deadlines_are_kept` with the defaults, as it did in 10 of 11 runs of the control. A vote that waits for the hung disk ends its transaction as `timeout` after 3 s, [as documented](../docs/guarantees.md), and the rule knows only of deadlines.
The rule was left as it is. One run of the control also had two calls that waited for each other for 8 s. That is not explained, and no later run had it.

**The floors of `learners_outlive_replicas+log` and `news_is_held_up+log`** were met in every run, also with the seed that had missed them: that gave 294 waiters and 154 lost locks, where 100 are needed.
Both count what must happen within some 150 ms around a fault, and only 8 or 9 of the second's 21 rounds lose a lock at all. The runs that missed had many more `overload`s, 3,904 and 121 against 85 and none.
So their work was probably held back past those moments, on starved cores. That is an inference, since their histories are gone.

### Runs of the first reproducers
All 73 ran with the defaults, at 0a941c9a, 13b8ca06 or 1b719c1c, and 65 passed as they are.

| case | what it gave |
| --- | --- |
| the knot of 64,000 waits | It now passes: the longest cycle took 1.8 s |
| the three collapses | **All three exited with 1** at 13b8ca06. In further runs the second was only too slow to return, as above, the third passed, and so did both with the setting. The control had late decisions in both. The first could not start within its 3 s in three more runs, nor in one of the control's two; the other got 48% of its load. See [a herd](bugs/herd-jams-a-narrow-network.md) and [the defaults](bugs/defaults-carry-less-load.md) |
| three that reopen a log | They are refused for want of the operator's word, and pass with it |
| the hung disk, the large outage | Their scripts break, as before |

## From 094eee6 to bc0829a9
These runs ended with 63 promises held, 21 broken and 4 not checked.
The check had 16 cores. Until b8921c9 other work took much of them, at a load average of 100 to 200, and the driver was up to two minutes behind; "starved" means that.

### The new scenarios on 094eee6
| scenario | what it found there |
| --- | --- |
| `handlers_outlive_their_locks`, `python_hears_late` | 28 and 6 handlers saw a mix |
| `postgres_defers_a_constraint` | pairs that both committed. In two earlier forms its own table locks got in the way |
| `postgres_successor_on_an_old_database` | a stale read |
| `postgres_stalls_at_busy_rows` | 5 of 231 committed in time |
| `files_vanish_from_three_disks`, `newest_frames_rot_on_three_disks` | the group never came back. The second was then in a form that could rot one record on all three disks, and an earlier form had passed; its present form was not run there |
| `a_restart_waits_for_nobody` | the restart waited |

Those of `own_servers.py` were not run there.

### Runs of the audit
No run after 743e8fa had a lost, mixed or stale value, or a false victim. The four known issues of `verdicts.py` failed whenever they ran, and are left out below.

| commit | seed | scenarios | what failed, and why |
| --- | --- | --- | --- |
| 97858c0 | 1 | 2 | `cycles_on_a_slow_network` both ways, under its former rule |
| 743e8fa | 1 | 24, and 2 once mended | Handlers saw mixes, before that fix. **A new bug:** readers force. **The tests were wrong:** the early forms of the deferred constraint and of the newest frames, and the floors of both `*_with_little_calm` |
| 631d18e | 11 | the 135 with the audit's own driver | **A new bug:** `former_members_start_empty`. A late cycle in `postgres_scans_and_absent_rows+log`. Starved: `one_client_floods` and the floors of `tower_under_kills`, both ways; the floor of `python_hears_late`; `sizes_at_their_limits+log`. **The tests were wrong:** `old_copies_wake` both ways, `operators_look_on`, `local_users_knock+log`, the newest frames, a floor in calm, and two paths too long for a socket |
| 094eee6 | 11 | 4, as a control | `one_client_floods`, with 29 `failure`s but in a tenth of the time; the mixes. `former_members_start_empty` and `tower_under_kills` passed |
| 26030a2 | 11 | 6 that had been mended, and 78 replayed ones | Starved, with the defaults: `overload`s in `cycles`, `cycles_that_could_yield` and both convoys, four slow refusals in `cycles_on_a_slow_network`, and late probes. The floors of `learners_outlive_replicas` both ways, and of the blackouts with the defaults |
| b8921c9 | 11 | the 16 heaviest, and 9 that had failed while starved, one at a time | `larger_gridlock` both ways. With the defaults: `healthy` and `healthy_contention`, 4,603 and 3,646 `overload`s; a floor; and in `cycles_on_a_slow_network` one refusal after 404 ms, which is not explained. The other seven of the nine passed, which does not clear their first runs |
| 094eee6 and b8921c9 in turn, twice | 11 | 2 | `larger_gridlock` had a late cycle in no run and in both, and it had one at 743e8fa both ways. `healthy_contention` failed in no run and in one; with the setting in none |
| d28736f | 12 | 91 | `former_members_start_empty`. The floors of `news_is_held_up+log`, 67 lost locks of 100, and `learners_outlive_replicas+log`, 47 waiters of 100; neither is explained or changed. One path too long for a socket |
| 0b30915 | 13 | 4 one at a time, then 26, at a load average of 14 to 26 | `larger_gridlock`, a late cycle. `cycles_on_a_slow_network`, five refusals after 405 ms. Those took either 243 or 405 ms, as did calls that met nobody, so they seem not to have waited; the rule's cap cannot tell, and was not raised |

### Runs of the first reproducers
All 73 ran at b8921c9 with the defaults, and 65 passed as they are.

| case | what it gave |
| --- | --- |
| the knot of 64,000 waits | **It stands:** a cycle of 3.4 s. At 094eee6 the longest took 2.2 s |
| two of the three collapses | **They stand, and that is new.** With the setting too, at d28736f and at 0b30915, one has a cycle of 3.8 and 3.1 s, and the other a lock that stays for 5.3 and 5.2 s. At 094eee6 all three passed, a minute before the last of those runs. The cause is not known; see [cycles in a rush](bugs/cycles-in-a-rush.md) |
| three that reopen a log | They are refused for want of the operator's word. With it they pass, and so do the others that reopen |
| the hung disk | Its script breaks, as before |
| the large outage | Its new cluster of 132 does not open with 12 hosts, at 094eee6 neither. Under `disks_are_never_restored` it passes at d28736f |

### Changed tests
Nobody else has checked these yet.
- `no_ring_ends_by_yielding` keeps its 100 ms. On a slow network a refusal also passes if it was no slower than a call that met nobody, and within 100 ms of the quickest such call. A ring of which one member committed before the last request never closed.
- The known issue of `stopped_hosts_wait_for_nobody` now matches one sentence, and `status` must name that wait.
- The two scenarios that had got longer loads also run in their first forms, and those **still missed the floor** of 500 commits, with 413 to 455, in four runs of six. Only about 260 transactions fall due outside their faults. They now need 200, and 85% of those; the longer forms keep 500.
  `last_pages_are_lost_with_no_operator` is the twin that gives no word. It now runs to its end, and is expected to fail only for too few commits.
- With the defaults, `a_restart_waits_and_says_why` gives way to a scenario that demands no wait, `operators_look_on` holds a vote back to get its doubt, and four scenarios lack a floor that is about the coordinator log. With the setting all are as they were.
- A rejecter's deadline counts from when it asked to begin.

## Up to 094eee6
These runs had 4 or 8 cores, and two to four clusters at a time unless a row says otherwise. They ended with 54 promises held, 21 broken and 13 not checked.

### The new scenarios can fail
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

### Runs of the audit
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
- `postgres_behind_two_hosts` **thrashed with no fault,** which is now [a known issue](bugs/postgres-rows-thrash.md). Sixty transfers a second on 30 rows fell to about two commits a second for over a minute, with 3,623 deadlocks and 2,143 timeouts, and next to no work was turned away.
  It ended only with the load. Two of PostgreSQL's own deadlocks were reported as `conflict`, which its page allows once a member has aborted, and the audit does not. The same scenario had 54 deadlocks at 103503c and 10 at 7223469, with seed 1.
- In `tower_under_kills` a cycle of two stood for 3.1 s by the owners' clock. The driver was then 6 s behind, and three other hosts of five had faults, so the daemons may not be to blame.

`long_logs_restart` fails here on every commit, 7223469 too: a host that has lost power needs more than the rule's 5 s to read 300 MB from the shared disk. The rule was not changed.

### Runs of the first reproducers
| commit | cases | what did not pass |
| --- | --- | --- |
| 6099481 | 53 | Seven could not start, since the example had stopped answering `help`; since fixed. The old copy, before the gate's fix. The knot of 64,000 waits, 9.2 s. The last resort, which was rightly refused 0.1 s after the hosts had started |
| 3401c10 | 16 | nothing |
| 20672ae | 69 | The knot, 9.3 s, and 4.6 s in a second run on eight cores. Rings on a slow network: 4 and then 2 of 183 ended as `failure`; since fixed. The hung disk |
| bde82d4 | 68 | The hung disk |
| 2c7f19c | the other 5 | nothing, with a load average of about 20: the three collapses, the slow rings, and the knot in 2.1 s |

The hung disk's script breaks, since its transaction is now refused at its begin; `one_disk_hangs` takes its place. That of a removed key passes for nothing since the peers' protocol has changed, and a copy with the new number passed at 2c7f19c.
The scripts' power losses keep a machine's memory, so they no longer show that a restored disk is safe after a reboot. The audit's scenarios lose it.

### An independent check of changed tests
These were judged by reading, by others than their authors. Nothing was run.

**Not as strict as before:**
- Two new scenarios got a longer load after they had missed their floor of 500 commits: `last_pages_are_lost` 3 s more after 410 commits, and `a_host_returns_while_its_log_is_reopened` 2 s more in each round after 476.
  The floor is the same number, but is easier to reach. That changed the workload of a failing test, and their later passes do not show that the first forms would pass.
- `last_pages_are_lost` now gives the operator's word if the group asks for it. It still demands that nothing is lost, but no longer that the group comes back by itself. No twin demands that.
- `no_ring_ends_by_yielding` is looser in one way, and stricter in that it accepts no `conflict`. It passes a ring whose members all commit within 3 s. That is sound: no wait of theirs stood for longer, other rules
  judge what they read, and the scenarios keep their floors of deadlocks. But it excuses any such ring, not only one through a queue's order.
  In the later runs above it also gave an `overload` 260 ms instead of 100 where round trips take 80 ms. That limit had been raised after refusals of 165 to 187 ms failed it, and has been put back.
  So expect that rule to fail on the slow network until it is replaced by one that tells a refusal on arrival from one after a wait.
- `stopped_hosts_wait_for_nobody` is unchanged, but is now expected to fail. Any of its expectations that fails counts as [the known issue](bugs/whole-group-waits-for-the-fleet.md), so it could hide another.
  Its twin makes all the same demands, but only under `disks_are_never_restored`.

**As strict, or stricter:**
- The simulator's judge in 6d40937 counts more machines as intact and fewer as replacements, and draws no other dice.
- In 35d48c5 `Flaky` fails the same two reads as before, and `redo_leaves_room_on_a_small_disk_for_the_next_checkpoint` has the same steps and assertion.
- In aaf32be the split of `agree` and the new `Stage::hang_disk` change no existing story.
- [The test of putting kept files back](bugs/test-left-new-segments.md).
