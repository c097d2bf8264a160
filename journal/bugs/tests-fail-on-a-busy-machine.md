---
state: open
kind: hang
note: >
  One of them checks outcomes.
---
# On a busy machine, a few tests have missed the 5 s or failed once, and nobody has traced why

Found by an independent reading of the manual and the journal, where it stood without a file.

## The cause
Not traced. They are two of `replay`'s `power_loss`, `compare`, `logs_grow_from_four_replicas_to_six_…`, the gateway's `call_aborts_if_its_handler_vanishes…`, the cycle in Java's `DriverTest`, and Python's `test_every_order_counts_exactly_as_its_owner_was_told`. The last checks outcomes, so a wrong answer is not ruled out. [The record](../changed-tests-early-locks.md) has what is known.

## Tests
Those tests, by chance.
