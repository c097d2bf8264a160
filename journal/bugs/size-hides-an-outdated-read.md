# A call that asks for a key's size between its read and its `put` can overwrite a parallel call's update

Found by reading the code. Open.

**Cause.** The store checks a `put` against the call's latest read of the key, and `size` counts as one, although it does not show the value. Both calls belong to one transaction. No fix has been tried.

**Test.** `asking_for_a_size_does_not_count_as_reading_the_value_again` is expected to fail.
