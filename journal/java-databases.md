# Java: databases take part only through a pool

**The problem.** A program could enlist its own connection to MariaDB or PostgreSQL. Its statements then passed through no code of ours, and round after round added a guard from outside:
receipts written by reflection, a shield between the driver and its own connection, a watcher of waits. An independent check still reproduced a `ROLLBACK` that split a branch, and reads that saw half of a commit.
It also found that a pool served a stalled load, and let a MyISAM row outlive its abort. Each guard guessed what a program or an operator meant.

## Enlisted connections
| option | verdict |
| --- | --- |
| More guards | Three bug files list those that were rejected. None can hold back a statement's result |
| Keep `register`, and warn | A wrong answer under defaults stays one |
| **`dataSource` for databases, `registerUnchecked` for the rest** | The name says what is promised. It deleted about 500 lines, and refuses other pools that enlist connections |

The refusal knows a driver by its package. It follows a wrapper's fields, but only those that hold an `XAResource`, an `XAConnection` or a proxy's handler: a walk of all fields reaches a database from nearly any object.
A wrapper that hides its driver better is taken at its word. The tests use such a wrapper as their stand-in for a queue.

**What 0.3.0 has left.** Its enlisted branches have the identity of their name's log, so a pool of the same name finds and finishes them, and checks their receipts. It still waits for a closing session of MariaDB first.
`registerUnchecked` refuses a name whose log counts on receipts, since nothing would ever settle those.

## Engines
The pool lists the tables whose engine lacks XA, in every database that its user can see, and asks whether the user may write each. No view shows a right to delete that comes from a role, so it tries `EXPLAIN DELETE`.

That list opens every table, so it is kept until the server's counts of DDL and grants move, or the server restarts. A statement is counted before it has done its work. So a list that was made beside running DDL is not kept.
The check is at a branch's start, and not when a session is lent, so that a migration through the pool can convert the table.

A session keeps the global rights with which it logged in. So a list stands only for sessions that logged in between the same two grants.

At first the pool missed tables that only another user's trigger, routine or view may write. Those show to whoever can use them, even by a role or a column's right, but their text is hidden.

| option | verdict |
| --- | --- |
| Read their text | It takes rights that few programs have, and a parser |
| Refuse each user who cannot list all tables | It refuses nearly all. MySQL gets this, since it hides triggers |
| **Refuse such code, and idle roles, unless named or the user can list all tables** | One grant that reads no row is the way out. `SHOW CREATE TABLE` of a table that cannot exist shows whether the user has it |
| Read warning 1196 after the rollback | It is lost with a session that is ended, as for each deadlock |
| **After an abort, check again if DDL has run** | It reports [what cannot be prevented](bugs/java-engine-check-misses-some-tables.md). It costs a query for each abort, and also reports a branch that wrote nothing there |

## Loads
| option | verdict |
| --- | --- |
| Look for a loader among the sessions | What we had. It missed one that stalls, and took a bulk writer for one |
| The table's `create_time` | In MariaDB that is the time of a file's last change, so by itself a `chown` would stop the program. It [only tells apart servers with equal ids](bugs/java-load-into-a-new-server-passes.md) |
| **The table's oid, or InnoDB's `table_id` with its server** | It changes with a load, and survives a restart. So does `OPTIMIZE` change it, which costs one statement |
| Accept by a command of Amalgam's | One for each name and host. **A row in the table** serves them all, and a later dump cannot replay it, since it names the identity |

A branch checks again after it has written its receipt. Otherwise a session that was lent just before a load could read in the middle of it.

**Another server.** A replica of MariaDB numbers its tables itself, and a `chown` moves their time. Two guesses let those pass: that a server which has replicated is a replica, and that a time from before the server's start is no load. [Each let a load pass too](bugs/java-load-into-another-server-may-pass.md), so both are gone.

| option | verdict |
| --- | --- |
| Compare GTID positions | A dump can set them |
| The program lists its replicas' ids | A replica that is rebuilt from a dump keeps its id |
| **The operator's row, written in advance** | It replicates, names one table on one server, and took no new code. A `chown` now waits for the operator |
| **In PostgreSQL, a row that names the transaction that wrote it** | As [in the adapter](postgres-loads.md). It replaces the `system_identifier`, which servers from one image share, and which some users may not read |

A pool for PostgreSQL writes that row itself only if its log has no table or 0.3.0's name for this one, and the key is as old as the table. A load makes the key later, unless it is one transaction.
In MariaDB, a name's very first start accepts whichever table it finds, for itself alone. That name has no commit yet, and the manual says to start none during a load.

**Cost.** One more query for each branch. It was not timed. MySQL's queries were not run: there the identity is the `create_time`, which MySQL 8 keeps in its dictionary.
