---
state: open
kind: delay
note: >
  Use `get_for_update`.
---
# Parallel calls that each `get` a key and then `add` or `append` to it are vetoed, except under Rust's and Python's `transact`

Found by an independent check.

**Cause.** Both have seen the value before either has changed it, so they [fit no serial order](../parallel-calls.md).

**What was tried.** [Letting them pass](add-after-a-read-is-vetoed.md) also passes two calls that each check that a seat is free and then append it. The store sees the same operations in both cases, so once both have read, no fix is possible. Making all calls take turns from the start is what the retry of `transact` does. For every first try, that would take the parallelism from calls that only read.

Use `get_for_update`.

**Test.** `parallel_calls_that_each_get_a_key_and_then_add_to_it_commit_at_their_first_try` is expected to fail.
