---
state: fixed
---
# A server never catches up after a burst

Found by an independent check.

**How it showed.** 99 s after the burst, a load that it had carried still timed out.

**Cause.** It ran calls in order, also past their deadlines, and read no aborts meanwhile. Retries tripled the load.

**Fix.** It reads its socket every 10 ms. While 16 calls wait, one that has used half of its time is turned away as `overload`. Skipping only expired calls would serve each just before its deadline, too late to commit.

**Cost.** A call that could have succeeded in the second half of its time may be turned away.

**Test.** `calls_that_have_waited_long_behind_other_transactions_are_turned_away`, `a_store_that_is_far_behind_turns_calls_away`.
