---
state: open
kind: wrong answer
note: >
  It needs a handler that reads the key before it sets it, or a Rust server with `Waits::lock`. Await the change before the read.
---
# A flow can still overwrite what its own call has changed in the background

Found by an independent check. It is what [the check for outdated reads](background-call-is-overwritten.md) leaves. A flow reads a key beside its own increment, and then sets the key from what it has read.

**Cause.** A store takes a call that reads the key before it writes for one that builds on the new value. But a setter may read only to return the old value. `Waits::lock` has one mode, so it cannot tell the flow's read from a change.

**What a fix needs.** A veto of each change that follows a read and a change in parallel, as Python's locks have. In a store that would refuse a second increment, which is sound and makes the same operations. For `Waits::lock` it would refuse any call that follows two parallel ones.

**Expected failure.** `test_a_call_in_the_background_is_not_overwritten_by_a_setter_that_reads`. The case of `Waits::lock` is known from the code alone.
