---
state: fixed
---
# A call that asks for a key's size between its read and its `put` can overwrite a parallel call's update

Found by reading the code.

**Cause.** The store checked a `put` against the call's latest read of the key, and `size` counted as one.

**Fix.** No read excuses [a cycle among parallel calls](../parallel-calls.md). After a nested call's change, only a read that shows as much as the earlier one counts.

**Test.** `asking_for_a_size_does_not_count_as_reading_the_value_again`.
