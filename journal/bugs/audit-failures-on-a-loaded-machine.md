---
state: open
kind: hang
note: >
  Seen once each, on a machine with more work than cores.
---
# Beside a rolled-back host a cycle stood for 3.6 s, two restarts delayed decisions to 5.6 s, and two tries were refused with no fault

Found by [the final check](../final-check-0.4.0.md#the-failures), in the audit's `reverts_with_tokens`, `guardian_lacks_much`, `long_logs_restart` and `healthy_contention`, with seed 72. Nothing was lost.

## The cause
Not traced. Up to nine clusters shared 32 cores, so these may be [the delays of overloaded machines](late-on-overloaded-machines.md).

## Tests
None but those scenarios.
