---
state: fixed
id: L7
---
# The Rust store committed and showed a write that it had never logged

L7.
Found by the independent reviews of `7223469`.

## How it showed
A handler returned while tasks on other threads still wrote with its `Access`. The transaction committed, readers saw their last write, and a restart took it back.

## The cause
An operation asked whether its call was over before it took the store's mutex. It could then write after the redo had gone with the reply, and after an offer nobody asks the store again.

## The fix
A call is over from the moment that its handler returns or is dropped. Operations ask that under the mutex, and note their write under it too. The handler's end takes the mutex once, so the
reply sees every write that got through. `Caller::is_over` gives other servers the same test. The Python store has one thread, and checks with no `await` before the write.

## Tests
`a_write_that_a_commit_shows_survives_a_restart`, which is the first reproducer.

## An independent check
Its test fails with the check moved out of the mutex again, and the first reproducer passes. By reading, parallel calls and an abort during a write leave no gap either.
