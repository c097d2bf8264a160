---
state: fixed
---
# Two servers lose an update if each reads and writes a key as it votes

Found by an independent check. The owner had locked the key, so neither needed a new lock.

**Cause.** The calls of voters had no labels, so all were one flow.

**Fix.** Each voter's flows have random numbers of their own, which stay the same if it is asked again. They come after the owner's.

**Cost.** A server of 0.4.0 with the SDK's locks vetoes a newer voter that uses one of the owner's keys. Stores do not.

**Test.** `test_two_voters_lose_no_update` and `each_voter_is_a_flow_that_comes_after_those_of_the_owner`.
