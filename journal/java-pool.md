# What the Java pool may assume of its database

**The problem.** An independent check found 31 bugs in the Java client, and most had one of two causes. The pool guessed from method names and SQL text
that a session was still in its branch. And it saw only some of the driver's calls, and took a branch that was no longer listed for committed.
Its reads also broke the first promise by design, which the manual only admitted.

## Ending a wait for the driver
| option | verdict |
| --- | --- |
| `cancel` and `abort` | What we had. MariaDB's driver connects anew for both, so they wait for a silent or full database |
| A network timeout | Kept for moves in a result, which are too many to hand over. It bounds no write, no connect, and no wait for the driver's own lock |
| A worker makes the call, and the owner waits for it or for the abort | Chosen for statements, XA calls and connecting |

## Noticing a lost commit
| option | verdict |
| --- | --- |
| A counter for each session, which each branch steps | Not built. It deletes nothing, but after a crash no row can be reused until its prepared branch or half-open session is gone |
| One counter that all branches step | Not built. Its row lock would run them one at a time |
| A receipt for each branch, exchanged once a second for one step of a counter | Chosen. Inserts conflict with nothing, and the error can name the missing commit |

The log takes a step first, with the names of its commits. The database then steps and deletes their receipts in one transaction. It loses its latest commits first,
so one that has the step has those commits. At first the order was the reverse, which [hid a restore of the cluster](bugs/java-cluster-restored-just-behind-its-database.md).

## Reads in PostgreSQL
| option | verdict |
| --- | --- |
| Refuse it unless the program names a level | Not built. It breaks every such program, and leaves none that is safe |
| Lock each table after a statement has read it, and run that again | Not built. JDBC's parameters may be streams, and two updates of one table would deadlock |
| Make PostgreSQL's own check fail any reader whose rows are overwritten | Not built as the default. Branches would run side by side, but a report beside writers would seldom commit, and JTA does not try again |
| Let others pass a long holder of the turn, unless they write a table that it has read | Not built. It must abort if it reads such a table later, since its snapshot is old. So long work would starve |
| One branch at a time, by an advisory lock whose waits the detector sees | Chosen |

With that lock alone, `REQUIRES_NEW` would always wait for its own caller. So the transactions of one thread share a turn, and the third option keeps them apart:
one that commits reads the others' uncommitted receipts, which puts it before them for PostgreSQL. We got two things wrong on the way.

- A check by table locks vetoed an inner change to another row, or else missed what an `UPDATE` reads. It is now used only where PostgreSQL does not watch.
- Reading a receipt by its key locks a page of the index. The next inner transaction's receipt then looked like a conflict. They are now read by `ctid`.

The level stays `SERIALIZABLE`. At `READ COMMITTED`, a statement outside the pools could lose an update that used to be safe.

## Cost
Commits a second, in three alternating runs of 2 s, on 1,000 keys of which a few are busy. Four hosts of a test build, both databases and the JVM shared three cores.
The machine's load average was about 40, its disk was busy, and PostgreSQL was behind a relay in Python. So take only the ratios, and those roughly. The changes were not timed one by one.

| work | owners | before | after |
| --- | --- | --- | --- |
| an update in MariaDB | 1 | 62, 54, 62 | 39, 41, 43 |
| | 8 | 414, 363, 402 | 239, 279, 282 |
| a call to a store, then that update | 1 | 45, 42, 47 | 31, 35, 37 |
| | 8 | 313, 321, 319 | 222, 253, 256 |
| an update in PostgreSQL | 1 | 53, 47, 47 | 24, 27, 28 |
| | 8 | 186, 186, 285 | 37, 47, 46 |

The later checks for searches, standbys, replicas and dumps add about four queries to each branch. Beside the jar of 1b8ef2bc, with inserts on a debug build and a busy machine, noise hid their cost:

| work | owners | before | after |
| --- | --- | --- | --- |
| MariaDB | 1 | 15, 30, 32 | 39, 27, 29 |
| | 8 | 115, 203, 183 | 180, 201, 205 |
| PostgreSQL | 1 | 22, 27, 37 | 32, 26, 29 |
| | 8 | 39, 35, 40 | 35, 35, 38 |
