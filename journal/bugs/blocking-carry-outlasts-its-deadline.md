# Python's blocking `carry` returns only when its `send` does, even after the deadline

Found by an independent check. Open.

The transaction aborts in time, and its owner hears late. `request` runs its client in another thread. That is not safe for `carry`, whose `send` may use a database connection that belongs to its thread.

`test_a_blocking_carry_ends_at_its_deadline` is expected to fail.
