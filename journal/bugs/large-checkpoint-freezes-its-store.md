---
state: open
kind: delay
---
# A store answers nobody while a very large transaction passes its locks to an heir, or commits beside an open snapshot

Found by reading, with [the fix for other large commits](large-commit-freezes-its-store.md).

**How it shows.** Beside one large commit under open snapshots, a read of another key waited for 1.4 s, in a debug build on a busy machine. The heir's case was not timed.

**Cause.** All locks go to the heir in one step. And the old values for open snapshots are all copied before the first slice.

**Why it is open.** Neither was tried. The locks could move in the same slices, since the heir waits for those already. The old values could be kept slice by slice too, if a snapshot that includes the commit waited for its end.

**Test.** `the_locks_of_a_large_transaction_reach_its_heir_in_many_short_steps`, which is expected to fail.
