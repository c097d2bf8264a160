---
state: open
kind: hang
---
# A cycle through a wait that no server reports, such as for an `asyncio.Lock`, lasts until a deadline

Known from reading the code, and reproduced by its test.

**How it shows.** A member aborts as `timeout`, and none as `deadlock`. No answer is wrong.

**Why no fix exists.** A's handler waits for a store's key that B holds. B's handler awaits a future of the program's own. In one history A's handler will complete that future, so there is a cycle. In the other, a timer will do so after five seconds, and promise 4 forbids any victim. The daemons get the same messages for those five seconds, and the SDK sees the same pending future.
An `asyncio.Lock` is such a future. It has no owner, and any task may release it.

**Way around.** Use the SDK's locks, or report the wait.

**Test,** which is expected to fail: `test_a_cycle_through_a_lock_of_asyncio_is_a_deadlock`.
