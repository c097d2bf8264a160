---
state: fixed
---
# With early locks, a snapshot has an append to a large value, and lacks the plan that read the value before it

Found by an independent check.

**How it showed.** A plan read a value of over 4 KiB and passed its lock on. The next plan appended to it, and was decided first. A snapshot between the two decisions showed a state that never was.

**Cause.** A reply named the early readers of the keys that its plan had written. Such an append writes only the value's size and a piece, under reserved keys, while the readers' traces lie on the value's own key.

**Fix.** Pieces take no locks. Every write counts for the key whose lock covers it, in traces, in the names of a reply and in recovery. So a large value now passes from plan to plan like any other.

**Test.** `a_taker_sees_the_pieces_of_a_large_value_and_names_those_ahead_of_its_append`, and `every_prefix_of_the_decisions_is_a_serial_history`, which finds this fault within two seconds when it is put back.
