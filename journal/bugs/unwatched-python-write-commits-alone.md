---
state: open
kind: wrong answer
note: >
  Such as one by psycopg2, or by a bare driver in a `with` block. Have each connection of a program that owns or joins transactions log in with `amalgam.unjoined_writes=refused`.
---
# A write that the Python package does not watch commits by itself, and stays after the abort around it

Found by an independent check. It is what [the refusal of unjoined writes](../unjoined-writes-in-python.md) leaves.

| the write | why it passes | what a fix needs |
| --- | --- | --- |
| By psycopg2, unless Django or SQLAlchemy runs it | Its types are written in C, and cannot be wrapped | Subclasses, from the program's first connection on |
| In a function, by any driver but psycopg 3 | Only the statement's words are judged | A read-only block around each statement |
| By bare psycopg or asyncpg, in a `with` block that no retry repeats | It is allowed on purpose | An upgrade step for each program that means such a write |
| In an endpoint whose transaction is owned by a `def` dependency of FastAPI | The dependency runs in a copy of the request's context | A middleware for owners. An `async def` dependency is covered |

By the code, the same holds for a greenlet of `gevent.spawn`, a worker that was running before the transaction, and another process.

**Expected failure.** `test_no_write_outlives_the_abort_around_it`, for each row.
