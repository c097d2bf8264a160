---
state: fixed
---
# `Door::join` tells the owner that its transaction is aborted when the door is not open, yet the transaction can still commit.

Found by an independent check.

**Kind:** wrong answer. It takes a server that has not started, and an owner that goes on after the error and trusts `commit` to fail.

**Promise:** an abort that the owner has heard never becomes a commit. `Error::Aborted` means that "the transaction is aborted, and leaves no trace".

**Steps:** a Rust owner adds a crate by a call. It then uses `door.join` on a store of its own process, which is not being served yet. That gives "aborted (failure): ... the server has not started". `commit` then succeeds, and the crate is in stock without the other half.

**Repeats:** 3 of 3. **Control:** if the door is open and its work aborts, `commit` fails with that abort, and nothing stays.

**Cause:** `Door::join` (`crates/sdk/src/server/door.rs`) maps the error of `enter` with `Error::before_commit`, and does not `doom` the transaction. The token was never redeemed, so the daemon lets it go on. By reading, the same holds while the server reconnects after a restart of its daemon.

**Fix:** `join` dooms the transaction with any abort that it returns. It costs nothing.

**Test:** `the_abort_from_a_door_that_is_not_open_stands`.
