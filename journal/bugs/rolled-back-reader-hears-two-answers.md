---
state: open
kind: delay
note: >
  It changed nothing, so both answers agree on its effect.
---
# An owner that only read can hear `committed`, and then `failure` after its machine is rolled back

Found by [the final check](../final-check-0.4.0.md#the-failures), once, in the audit's `reverts_in_two_copysets`. It breaks P93 of the audit's list, by which an owner that goes on twice hears one answer.

## The cause
Not traced. Probably it is that [a reader's commit is in no log](power-loss-erases-a-readers-commit.md), so the second history cannot learn of it, and aborts. `outcome` says `no_effect` of such a transaction in both, and a retry is safe.

## Tests
None but that scenario, which meets it by chance.
