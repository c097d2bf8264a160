---
state: open
kind: hang
---
# Python's blocking `carry` returns only when its `send` does, even after the deadline

Found by an independent check.

The transaction aborts in time, and its owner hears late. `request` runs its client in another thread. The same was tried for `carry`: the owner then heard in time, but a `send` that used an SQLite connection failed, since that belongs to its thread.

A signal whose handler raises `Timeout` within `send` was tried next, for the main thread. It ended the wait, and was undone. An independent check found that a transaction inside `send` then raised `Timeout` although it had committed, and that a psycopg connection was left unusable. No other thread can be interrupted at all. So give `send` a timeout.

`test_a_blocking_carry_ends_at_its_deadline` is expected to fail.
