# Python's blocking `carry` returns only when its `send` does, even after the deadline

Found by an independent check. Open.

The transaction aborts in time, and its owner hears late. `request` runs its client in another thread. The same was tried for `carry`: the owner then heard in time, but a `send` that used an SQLite connection failed, since that belongs to its thread. Python cannot interrupt a thread that blocks, so give `send` a timeout.

`test_a_blocking_carry_ends_at_its_deadline` is expected to fail.
