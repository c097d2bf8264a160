# What a keyed statement costs in PostgreSQL

## The problem
The adapter carried 980 keyed updates a second where plain two-phase commit carried 6,600. It asked the catalog for every statement, which took 0.75 ms beside 0.06 for the update, and it sent nine requests where plain two-phase commit sends four.
The aim was half of plain two-phase commit. **That was missed: it went from 5 or 6% to 12 to 15%**, on a crowded machine. [A second attempt](#a-second-attempt) missed it too, and found why. [The latest figure](#measured-again-after-the-fixes-to-admission) is 21 to 29%.

## Remembering the catalog
Any session may add a trigger or drop a key, and a statement that was then still taken for keyed would read without a lock.

| way to know that nothing has changed | verdict |
| --- | --- |
| An event trigger | It takes a superuser |
| Forget after a second | Wrong for that second |
| The `xmin` of the table's row in `pg_class` | A second trigger or a new index does not change it |
| **Let PostgreSQL's own cache of plans tell** | Chosen. A prepared statement that names the table is parsed again after any change to it, and `'now'::timestamptz` is fixed at parsing. So its value is a stamp (`stamps.rs`) |

`now` is the start of the transaction, so two changes within one give the same stamp. Such a stamp is trusted only while the transaction holds its lock and runs keyed statements alone. Functions, casts and domains do not
make PostgreSQL parse again, so the stamp adds up their rows' versions, where the statement could depend on one.

The stamp is read under the statement's own lock on the table. That closed a hole which asking afresh had: a trigger could be made while the statement waited for that lock.

## Each change by itself
`cargo bench --bench postgres -- update`: 16 clients each update one of 100,000 rows, on PostgreSQL 15 and four hosts, and the sum is checked. One release build without LTO had a switch for each change. The runs alternated, three of each, on six cores.

The machine had a load average of 54 to 113, and other work ran on those cores too. On its disk, plain two-phase commit ranged from 618 to 12,090 a second, so those runs showed nothing, and these had all files in memory. They also had
`machines_are_never_set_back`, to leave less to the daemon. PostgreSQL's processor time for each transaction is the steadier figure. Plain two-phase commit took 106 to 153 µs, and carried 18,156 to 27,122 a second.

| | commits a second | PostgreSQL's µs for each |
| --- | --- | --- |
| none of the five below | 1,330, 884, 882 | 1,941, 2,760, 2,607 |
| all five | 2,498, 2,424, 3,102 | 495, 512, 355 |
| without stamps | 1,532, 1,212, 1,394 | 1,567, 1,961, 1,658 |
| without knowing that the table defers no check | 2,505, 1,830, 2,402 | 558, 664, 555 |
| without `reach.rs`, so that every write looks at `pg_locks` | 2,362, 2,194, 2,268 | 662, 693, 577 |
| without skipping the vote's question about what it has done | 2,784, 1,989, 2,026 | 574, 774, 779 |
| without sending `RELEASE` together with the statement | 3,477, 1,934, 1,734 | 357, 641, 513 |
| **all five, and the role reset only if it may have been set** | 3,246, 2,942, 2,988 | 346, 376, 346 |
| all five, and no wait for `BEGIN` | 3,104, 3,132, 3,008 | 375, 392, 385 |

Only the stamps gain far more than the noise. The next three cost more in every round when they were off. The gains of `RELEASE` and of the role are within the noise. Not waiting for `BEGIN` was not kept: that wait is how a dead connection
is replaced without an abort, and if `BEGIN` failed an unlocked statement would commit by itself.

| with the row in bold, against the first | commits a second | PostgreSQL's µs for each |
| --- | --- | --- |
| a fifth of the updates on ten rows | 2,216, 2,694, 2,188, against 1,350, 1,050, 1,066 | 544, 383, 567, against 1,642, 2,286, 2,008 |
| a keyed read | 2,779, 2,951, 3,968, against 2,702, 1,938, 1,976 | 328, 255, 221, against 783, 1,037, 905 |

## The roofline after the first attempt
A keyed update then took five round trips: `BEGIN`; the savepoint, the table's lock and the stamp; the statement and `RELEASE`; the row in `amalgam_commits` and `PREPARE`; and `COMMIT PREPARED`. PostgreSQL works about three times as long as for plain
two-phase commit, so where its processors are the limit, the adapter can reach a third.

We expected PostgreSQL to be the limit, and here it was not. In the same runs a call that ran no SQL and wrote nothing reached only 4,000 to 10,300 a second, which is under half of plain two-phase commit. That has no coordinator, no log and no second process on its way.

Left to try, on a quiet machine: prepare the insert into `amalgam_commits`; undo a transaction's first statement by starting again, in place of a savepoint; and send `BEGIN` with the stamp, with the retry moved there.

## A second attempt
**Missed again: 16 to 30% on disk, and 6 to 10% with all files in memory.** No change below gained more than the noise.

### What one keyed update sends
The round trips and flushes of the last row were counted with `strace` and one client. That run had 2,375 flushes of the WAL for 1,178 transactions.

| | round trips | statements | parsed each time | WAL flushes |
| --- | --- | --- | --- | --- |
| plain two-phase commit | 4 | 4 | 3 | 2 |
| the adapter before | 5 | 10 | 8 | 2 |
| the adapter now | 4 | 9 | 3 | 2 |

The five extra statements each keep a guarantee. The table's lock and the stamp show that the statement is still keyed. The savepoint and its release let it run again. The row in `amalgam_commits` shows up an old disk.

### The ceiling
To split the adapter's cost from the commit protocol's, the benchmark now has a server that sends only the four plain statements and logs its vote. **That server reaches 19 to 35% of plain two-phase commit on disk.**
So trimming the adapter's SQL cannot reach half.

With 16 clients the rate is 16 over the latency. In the quietest run plain two-phase commit took 1.2 ms, so half of its rate allows 2.5 ms. A transaction whose one call ran no SQL and wrote nothing took 3.1 ms: 0.1 to begin, 2.0 for the call and 1.0 to commit.
The ceiling took 4.7 ms, and the adapter 6.2. More clients did not help: with 64, in memory, the ceiling had 27 to 29% and the adapter 11 to 16%. There its transactions spent half of their time waiting to begin, held by [the limit's timing of calls](server-time.md).

### The runs
Release builds without LTO, on six reserved cores of a machine whose load average was 35 to 113, and whose disk was shared. Commits a second, with 16 clients and a pool of 32:

| | plain | ceiling | adapter | through the proxy |
| --- | --- | --- | --- | --- |
| on disk | 13,010 | 3,406 | 2,580 | 2,384 |
| | 9,034 | 2,066 | 1,924 | 1,698 |
| | 4,199, 4,738, 6,099 | 1,456, 1,064, 1,154 | 1,272, 1,064, 970 | |
| in memory | 24,502 | 3,200 | 1,540 | 762 |
| | 26,094, 20,370 | 2,694, 3,478 | 2,150, 1,960 | |

One build had a switch for each change, and the runs alternated.

| | on disk | PostgreSQL's µs for each | in memory | PostgreSQL's µs for each |
| --- | --- | --- | --- | --- |
| as before | 923, 871, 1,079 | 1,073, 1,073, 774 | 1,933, 2,180 | 579, 507 |
| **all three changes** | 1,272, 1,064, 970 | 837, 738, 824 | 2,150, 1,960 | 465, 543 |
| without sending `BEGIN` with the stamp | 1,522, 944, 523 | 710, 662, 1,013 | 1,656, 630 | 595, 731 |
| without that, and without one request of prepared statements for the opening | 2,181, 560, 1,088 | 509, 857, 781 | 1,702, 753 | 623, 584 |
| without the prepared insert at the vote | 2,245, 621, 864 | 483, 926, 672 | 1,702, 647 | 623, 765 |
| all three, and no savepoint, which is unsound | 1,496, 617, 594 | 622, 956, 868 | 1,434, 610 | 492, 664 |
| all three, with a pool of 16 | 146, 596, 822 | 1,160, 840, 687 | 734, 756 | 654, 589 |

Plain two-phase commit ranged from 2,118 to 10,984 over those runs on disk, and from 6,316 to 26,094 in memory, so the table shows nothing but noise. We do not know the cause of the 146. The machine had no counter of instructions.
The three changes were kept because they send less, not because they were seen to be faster. So was a fourth, which was not timed by itself: a statement's future was 45 KB, and copying took a sixth of the service's thread. With its large steps boxed it is 6.6 KB.

`BEGIN` could now be put off, since a raw request stops at its first error, so nothing can commit by itself. That is done only for a statement that is known to be keyed, on a connection that answered within the last 10 ms. An older one is still tried with a `BEGIN` of its own.

We did not keep "start again in place of a savepoint". After an error the backend would be in no transaction for a moment. Another writer takes that for lost locks, waits 100 ms, and aborts it as a failure.

What is left lies in the commit protocol: the 3.1 ms of a call that does nothing, and PostgreSQL's force and the host's, which run one after the other.

## Measured again after the fixes to admission
**Still missed: 21 to 29% on disk, and 11 to 16% in memory.** The adapter was not changed. The method is as above, at a load average of 86 to 107. Each run timed the four ways in turn and checked the sum.

| commits a second | plain | ceiling | adapter | through the proxy | a call with no SQL |
| --- | --- | --- | --- | --- | --- |
| on disk, 16 clients | 6,848, 5,580, 6,781 | 1,752, 1,958, 1,664 | 1,653, 1,604, 1,418 | 1,514, 1,286, 1,096 | 5,605, 5,024, 4,200 |
| in memory, 16 clients | 17,342, 24,394, 16,994 | 3,996, 3,596, 3,028 | 2,500, 2,646, 2,789 | 2,331, 2,250, 1,945 | 5,536, 5,248, 7,280 |
| the same, while the threads were sampled | 15,284 | 2,637 | 2,110 | 2,006 | 6,136 |
| in memory, 1 client | 3,183 | 462 | 384 | 286 | 547 |
| in memory, 64 clients | 19,540 | 3,952 | 2,010 | 2,664 | 6,976 |

On disk the adapter has 82 to 94% of the ceiling. So the worst gap lies between the ceiling and plain two-phase commit. Processor time does not explain it: half of the six cores were idle, and no thread ran for much over half of the time.

One client's empty call took 1.8 ms in memory, so we guessed at a timer, such as the 1 ms for which replies are batched. That was wrong. With a timestamp on every `send`, the transaction took 1.4 ms, and in the two that we read no gap was over 125 µs.
It is 20 messages in a row, at about 70 µs each: 2 to begin, 7 for the call and 11 to commit. Eight of them are four proofs by the guardians: of the reply, the Prepare, the vote and the end. Plain two-phase commit has 8 messages in all.

We changed nothing. Each proof guards against a machine that is rolled back, and a server that prepares outside its log cannot simply vote with its reply. The single run with 64 clients gave the adapter only half of the ceiling, and we do not know why.

## Versions
After the second attempt's changes, all of `crates/cli/tests/postgres` passed on 15 and on 18.6, the proxy's tests included. The rest of this section is from the first.

The tests of `crates/cli/tests/postgres` ran on 14, 15 and 18. On 18 those of statements, isolation, keys, roles, lost locks and waits ran, and passed. On 14 all but the example's ran. Three of them cannot pass there, since they
set `deadlock_timeout` as a role that 14 cannot grant that to.

## A small joined transaction
One keyed update through the proxy, on a pooled connection, was counted in PostgreSQL's log. The aim was to halve its time, which is nine times that of a direct one. **Nothing was changed, so that was missed.**

| between | round trips |
| --- | --- |
| the driver and the proxy | 4: `BEGIN`, the join, the update and `COMMIT` |
| the proxy and PostgreSQL | 4, as above, or 5 if the connection has been idle for 10 ms. Each further keyed statement takes 2 |

PostgreSQL spent 0.5 ms on all its statements but `PREPARE` and `COMMIT PREPARED`, which each wait for a force. So, as [the ceiling](#the-ceiling) showed, trimming SQL cannot halve it. The round trips between hosts were not counted again.
