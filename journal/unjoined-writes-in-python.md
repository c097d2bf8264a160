# The Python package refuses writes that have not joined

## The problem
A write on a connection that has not joined [commits by itself](bugs/python-write-beside-a-transaction-commits-alone.md), whatever becomes of the transaction around it. [The login option](postgres-unjoined-writes.md) protects only the connections that have it, and those who make this mistake use another.

## Who refuses
| option | result |
| --- | --- |
| The proxy, by default | Migrations, jobs and `psql` would all need a mark, and other databases stay open |
| The proxy, while the client's process owns a transaction | One thread's transaction would stop another's honest write |
| **The package, which knows what each thread and task works for** | Chosen. A context variable holds that. Threads and a pool's jobs are handed it as they start |

## What is a write
| option | result |
| --- | --- |
| Refuse every statement | Reads from a replica or a second database are common, and leave nothing behind |
| Read the statement's words | It misses a function that writes. Kept only for drivers other than psycopg and asyncpg, and for streams and cursors |
| Make the session read-only until the transaction ends | A block that has read beside the transaction could never write after it, since PostgreSQL cannot turn a block back |
| **Make each statement read-only, in a block or a savepoint of its own** | Chosen. The database judges, and nothing is left on the connection. It takes two more round trips, or three within a block |

The wrapper lies in the generators that psycopg's blocking and async cursors share, since those run under the connection's lock. They are private, so a release of psycopg that renames them makes the first transaction raise.

## How far it reaches
The frameworks are refused on any database. psycopg or asyncpg alone is refused only at the proxy, which says `amalgam.proxy` at the login, and only where a retry may repeat the write. In a `with` block, a program that drives a bare connection writes once, where it says so.
A server that has an `end` may keep state in a database of its own and undo that itself, so its handlers are refused only at the proxy. [Some writes still pass](bugs/unwatched-python-write-commits-alone.md).

A thread that a joined request starts stays refused for good, because the request never learns the outcome. To free it at the response would let a slow thread write where a fast one is refused.

## Hooks
SQLAlchemy's `after_commit` listeners could have been refused. But one listener on the class `Session` would then stop every joined request, so they are held as Django's are.
After a join by hand, Django's hooks are held too. The program reads on after its commit and expects them to have run, so a blocking owner in the same process waits for them.

None of the costs was timed. A transaction or a handler that runs no SQL pays for one small object.
