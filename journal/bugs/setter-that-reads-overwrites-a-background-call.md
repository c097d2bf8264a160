---
state: open
kind: wrong answer
note: >
  It needs a handler that reads the key before it sets it, or a Rust server with `Waits::lock`. Await the change before the read.
---
# A flow can still overwrite what its own call has changed in the background

Found by an independent check. It is what [the check for outdated reads](background-call-is-overwritten.md) leaves. A flow reads a key beside its own increment, and then sets the key from what it has read.

**Cause.** A store takes a call that reads the key before it writes for one that builds on the new value. But a setter may read only to return the old value. `Waits::lock` has one mode, so it cannot tell the flow's read from a change.

**Why no fix exists that keeps sound programs.** Take an owner that reads a key beside its own increment, and then calls a handler that stores 1 and returns the old value. If it has worked the 1 out from its read, it loses an update. If it means to reset the key to 1, it is sound, and 0.4.0 commits it. Both send the same bytes at the same times, and the store runs the same operations with the same values. So both commit, or neither.

To veto each change that follows a read and a change in parallel, as Python's locks do, would refuse that reset. It would also refuse a third increment after two parallel ones, each of which may have returned what it read. A retry in turns does not help, since it may still put the read first. For `Waits::lock`, it would refuse any call that follows two parallel ones.

**Expected failure.** `test_a_call_in_the_background_is_not_overwritten_by_a_setter_that_reads`. The case of `Waits::lock` is known from the code alone.
