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

| not seen | why |
| --- | --- |
| A table that is made or converted while a branch runs, by that branch | It would take the counts before each statement |
| A table that only another user's trigger, routine or view may write | The pool's user may not even list it |

## Loads
| option | verdict |
| --- | --- |
| Look for a loader among the sessions | What we had. It missed one that stalls, and took a bulk writer for one |
| The table's `create_time` | In MariaDB that is the time of a file's last change, so by itself a `chown` would stop the program. It [only tells apart servers with equal ids](bugs/java-load-into-a-new-server-passes.md) |
| **The table's oid, or InnoDB's `table_id`, with its server** | It changes with a load, and survives a restart. So does `OPTIMIZE` change it, which costs one statement |
| Accept by a command of Amalgam's | One for each name and host. **A row in the table** serves them all, and a later dump cannot replay it, since it names the identity |

A branch checks again after it has written its receipt. Otherwise a session that was lent just before a load could read in the middle of it.

A replica of MariaDB numbers its tables itself, and a failover must not wait for an operator. So a server with another `server_id` is accepted if it has replicated, as `gtid_slave_pos` or Galera shows. A fresh server with a dump has not.

Three loads pass, which is why the manual says to stop all programs for one: a load that a name meets at its very first start; one into a server that has replicated, under another id; and one into a fresh MariaDB with the same ids, which has restarted since. [The last two are an open bug](bugs/java-load-into-another-server-may-pass.md).

**Cost.** One more query for each branch. It was not timed. MySQL's queries were not run: there the identity is the `create_time`, which MySQL 8 keeps in its dictionary.
