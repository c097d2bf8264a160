# Tuning PostgreSQL, the peer that we compare with

## The problem
The benchmarks compare Amalgam with one PostgreSQL on each host, joined by two-phase commit, and call that the *peer*.
A ratio against a badly used PostgreSQL says nothing. So we built what a good engineer would, and settled each doubt in its
favour. Its histories pass the same checker as ours.

| choice (reasoned) | instead of | why |
| --- | --- | --- |
| advisory locks | `FOR SHARE` and `FOR UPDATE` | most cells have no row to lock, and a row lock makes a reader write to the log |
| unlogged tables for volatile services, never prepared | logged ones | our volatile servers force nothing either |
| `COMMIT AND CHAIN` | `BEGIN` on every host | one round trip fewer for each host |
| the owner is told at the decision | after `COMMIT PREPARED` | as with us; the locks still hide the cells until then |
| admission before any lock, with a session on every host for each one admitted | a pool for each instance | nobody waits for a session with locks held |
| a first log segment that lasts the run | 16 MB segments | a new server stalls to fill each with zeros, and an old one would not |

It also keeps one copy where we keep four, uses Unix sockets where we use TLS, and puts off checkpoints, vacuuming and the
deletion of decision records for ever. If its client died, somebody would have to finish the prepared transactions; we do
not run that part.

## Measurements
PostgreSQL 15, 8 hosts, 4,000 a second for 5 s, four client threads, three alternating runs a row. Others kept the
32-core machine at a load of 43 to 65, so the latencies show only large effects, and CPU is that of the peer's own
processes. A p99 over 1 s counts as a collapse.

| variant | p50, ms | p99, ms | commits per core-second |
| --- | --- | --- | --- |
| 64 in flight | 5.0, 2.9, 7.4 | 26, 10, 217 | 517, 595, 615 |
| textbook commit: every host prepares, and the decision is a force of its own | 8.7, 4.8, 6.6 | 127, 33, 255 | 420, 457, 490 |
| no pipelining of a host's statements | 4.7, 3.4, 3.8 | 18, 23, 16 | 511, 553, 615 |
| `commit_delay=100`, `commit_siblings=1` | 3.8, 5.2, 3.3 | 12, 20, 97 | 579, 624, 669 |
| `wal_sync_method=open_datasync` | 4.6, 865, 6.2 | 22, collapse, 225 | 564, 538, 601 |
| 16 in flight | 1,440, 845, 4,170 | collapse in all three | 513, 580, 561 |
| 32 in flight | 14, 5.9, 4.2 | 113, 64, 22 | 521, 543, 659 |
| 128 in flight | 4.2, 3.5, 168 | 19, 16, collapse | 591, 586, 616 |
| 400 in flight | 3.9, 7.7, 2.7 | 29, collapse, 43 | 607, 528, 692 |

- **The commit protocol matters most.** Readers skip the prepare, and the last writer commits together with the decision
  instead of preparing. That gave about a quarter more commits per core-second in every round.
- **Pipelining** was meant to be a clear gain and is within the noise: a transaction has only 1.6 statements on a host.
  It stays, since it can only save round trips.
- **Too few in flight** is fatal and more cost no CPU, so the default is 32 for each thread, 128 here. Whether 400 is worse
  than 128 cannot be told from these runs.
- **Group commit** happens by itself: whoever forces the log covers all who wait. A `commit_delay` looked better above,
  so we ran four more pairs at 128 in flight. Without and with it, p99 was 194 and 31, 51 and 114, 77 and 58, 44 and 27 ms,
  at the same CPU (498 to 554, and 508 to 542). That decides nothing, so it stays off; on a slow disk, try it.

`amalgam compare --only peer` with `--peer-in-flight` and `--peer-set` repeats all rows but the second and third, which
were temporary changes to the client.

## As durable as we are
`--peer-durable` gives each instance three standbys that stream its log, and a commit waits until any two have it on disk. That is three copies of four, as with us.

| choice (reasoned) | instead of | why |
| --- | --- | --- |
| a standby counts once it has flushed | once it has applied | our guardians do not apply a host's state before they answer either |
| `COMMIT PREPARED` waits for no standby | `synchronous_commit=on` throughout | its vote and its decision are on the standbys already, and it would keep its locks for the wait |
| `hot_standby=off` | standbys that answer reads | they need not track locks and snapshots |

Standbys replay every change, which our guardians do not: that is what PostgreSQL's durability costs. Nothing fails over, so it is as durable but not as available.
A test kills standbys, and sees a commit and a vote wait with one of three left.

In three alternating rounds at 3,000 a second on 8 hosts, its own processes took 2.3, 2.5 and 2.3 times our CPU for a commit. The machine was so busy
that the latencies say nothing: p99 was 150 to 264 ms for the peer and 0.2 to 2.1 s for us. One search there, with 4 hosts, runs of 2 s and the hottest key at 10 a second,
found a p99 of 50 ms at 16,600 a second for us and 1,467 for the peer. That shows only that the search works. Both are still to be measured on an idle machine:

```sh
chrt -b 0 amalgam compare --peer-durable --rate 3000 --seconds 5 --max-rate-for-p99 50
```
