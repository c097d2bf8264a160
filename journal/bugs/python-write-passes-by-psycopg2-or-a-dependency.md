---
state: fixed
---
# A write by psycopg2, in a function, in a greenlet or beside a `def` dependency stays after the abort around it

Found by an independent check, with [the cases that are left](unwatched-python-write-commits-alone.md).

| the write | cause | fix |
| --- | --- | --- |
| By bare psycopg2 | Its types are written in C, and were not wrapped | From the import of `amalgam` on, `connect` makes subclasses |
| In a function, by psycopg2 or asyncpg | Only the statement's words were judged | A read-only block around the statement, as with psycopg 3 |
| Beside a `def` dependency of FastAPI that owns the transaction | The dependency runs in a copy of the request's context | The request borrows its scope |
| In a greenlet of `gevent.spawn` | It begins with an empty context | It is handed the scope as it starts |

**Cost.** A read beside a transaction, on a connection of those drivers that has not joined, takes two or three more round trips. Each statement of psycopg2 passes one more Python function. Joined statements take no more round trips.

**Tests.** `test_no_write_outlives_the_abort_around_it`, `test_psycopg2_reads_under_transact_and_writes_again_after_it`, and `test_asyncpg_is_left_as_it_was_by_a_read_that_is_stale_cancelled_or_in_a_block`.
