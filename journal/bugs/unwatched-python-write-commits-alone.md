---
state: open
kind: wrong answer
note: >
  Such as one by a bare driver in a `with` block. Have each connection of a program that owns or joins transactions log in with `amalgam.unjoined_writes=refused`.
---
# A write that the Python package does not watch commits by itself, and stays after the abort around it

Found by an independent check. It is what [the refusal of unjoined writes](../unjoined-writes-in-python.md) leaves, after [four more kinds were fixed](python-write-passes-by-psycopg2-or-a-dependency.md).

| the write | why it passes |
| --- | --- |
| By a bare driver, in a `with` block that no retry repeats | The manual of 0.4.0 allows it, and forbids it only within `transact`. A program that means it, as for a log of attempts, runs the same code as one that has forgotten to join. To refuse the one would stop the other |
| By a bare driver that is not psycopg or asyncpg, or that does not go through the proxy | The package cannot wrap every way to change something |
| In a function that is called by another driver, or through a cursor or a stream | Only the statement's words are judged |
| On a connection of psycopg2 from before the import of `amalgam`, or in its large objects | Those objects are written in C, and cannot change their class |
| By another process, or by a worker that was running before the transaction | Nothing says for whom they work |

**Expected failure.** `test_no_write_of_a_bare_driver_outlives_the_block_around_it`.
