# Java, JTA and XA

[A later entry](java-pool.md) replaces what this says about the pool, its table, and when a vote is dropped.

**The problem.** Java programs could not own a transaction, and MariaDB could not take part. Java's users expect JTA, through which their
frameworks already work, and XA for their databases and queues.

## Where the logic lives
| option | verdict |
| --- | --- |
| A third implementation of the local protocol, on protobuf | Not built. It needs no Rust to install, but repeats the link, the owner's deadlines, the server's driver and the reports of waits |
| A client of the HTTP gateway | Not built. It adds a process and a hop, and the gateway's servers have neither a log nor waits of their own |
| JNI over the Rust SDK | Chosen. The XA participant is an ordinary two-phase `Server`. Java keeps the interfaces, the connections and MariaDB's SQL |

The retry loop of `transact` is the one rule that Java repeats, since its commit must run synchronizations and prepare branches.

## Who talks to the database
The owner's thread does, as it is blocked in `commit` anyway. The server passes the daemon's Prepare to it.
Preparing before the commit is requested, and offering that vote, would save a proof. We did not build it: MariaDB may free read locks as it prepares, and
another server's last call may still take new locks then.

`commit` returns after `XA COMMIT`, which costs the owner one more fsync of the database. In return, a program's next read sees its commit even if that read takes no lock.

## Recovery
A vote stays in the resource's log until its branch is finished. Three traps shaped the rest:

- `XAER_NOTA` does not mean "finished": MariaDB also says it while another session has the branch. So only absence from `recover` counts.
- A branch that the log does not know is not presumed aborted. Its birth group is asked, since a lagging standby may bring a finished commit back as prepared.
- PostgreSQL turns the prepare of a failed transaction into a rollback without an error. So after any SQL error, and on any connection that we do not wrap, a vote needs the branch in `recover`.

A rollback from another thread would put the connection back into auto-commit, under the program's feet. So an abort closes a pooled connection, and leaves the program's own connections to their owner.

## MariaDB's waits
- **Whose session is it?** InnoDB shows no Xid, and gives every transaction that has not written the number 0. One write to a table of ours at the start of each branch solves both, also across hosts.
  Without it, 16 owners committed 2,448 and 2,664 a second, in place of 2,395 and 2,371. Marking only slow transactions would be free, but cannot mark one whose connection is blocked.
- **Is the view fresh?** InnoDB renews it only after 100 ms without a reader, so two pollers can freeze it for each other. All our processes therefore read at the same 125 ms ticks of the database's clock.
  A look counts only if the view has that look's own query in it. Without that check, our test lost an innocent transaction as a deadlock's victim.
- **The daemon believes in a wait only during a call.** A call around each statement would cost three local round trips. So a call is opened only once a wait has been seen.
  The price is that no daemon checks a statement's result, so a transaction that aborts may have seen a mix.

## Speed
Four hosts, MariaDB and the JVM shared six cores of a busy machine. All figures are from alternating runs of 3 s, with 16 owners.

| first version | commits a second | µs of CPU for each: JVM, MariaDB, four daemons |
| --- | --- | --- |
| two stores, from Rust | 4,359, 4,671, 5,453 | -, -, 304 |
| two stores, from Java | 3,167, 3,360, 3,874 | 191, -, 465 |
| one update, plain XA | 9,524, 10,606, 12,406 | 108, 201, - |
| one update, through Amalgam | 2,314, 2,938, 2,955 | 389, 369, 316 |

The last gap was the worst. Plain XA logs no decision, so a fairer bound is the cost of plain XA plus that of one replicated commit. With the Rust owner's commit standing in for that, it is 3,000 to 3,800 a second.
A profile put over 60% of the JVM's time in the kernel, mostly in waking threads. So we tried to remove round trips:

| change, each on top of the last | commits a second | JVM's µs | kept |
| --- | --- | --- | --- |
| none | 2,393, 2,547, 3,018 | 451, 454, 373 | |
| join by a plain call, not by a token | 2,471, 3,546, 3,314 | 458, 321, 332 | yes |
| send `XA START` and our write as one statement | 2,614, 3,089, 2,971 | 405, 370, 378 | no |
| also `XA END` and `XA PREPARE` | 2,529, 3,054, 1,332 | 421, 349, 402 | no |

We had guessed that the merged statements would gain most. They gained nothing, and [their code](java-merged-statements.patch) is kept only here.
In a fourth round the first two rows fell to 26 and 121 a second, and the other two gave 2,688 and 3,656. Other work shared the disk. A later run fell in the same way, plain XA too, while a probe's fsyncs took 100 to 480 ms.
With the machine's load average over 100, the final version gave 778 to 1,437 from Rust, 1,099 to 1,920 from Java, 1,966 to 6,011 for plain XA and 815 to 1,134 through Amalgam.
