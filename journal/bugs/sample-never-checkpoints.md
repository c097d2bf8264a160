---
state: fixed
---
# The guide's `Meter` never checkpoints under a steady load

Found by an independent check.

Its log grew to 147,776 records in 40 s, because it waited until no transaction was pending. Its checkpoint now names the undecided records, and the tail stops at the first of them. That costs eight bytes for each.

**Test.** `the_guides_meter_checkpoints_while_transactions_are_open`.
