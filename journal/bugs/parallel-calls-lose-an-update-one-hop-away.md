---
state: fixed
---
# Two parallel calls of one transaction lose an update if their handler reads a key by one call to a store, and writes it by another

Found by an independent check.

**Cause.** A store [orders the calls that it gets](../parallel-calls.md), and these four are serial there: read, read, write, write.

**Fix.** Each call names the outermost 16 handlers from within which it is made. A store vetoes a `put` or `delete` for a handler that has read the key, if a call from outside that handler has changed it since. To order whole handlers would veto ordinary work, such as two opposite transfers, since the store cannot wait for a handler whose end it never sees.

**Cost.** Such a call carries its ancestors, and each key that it reads is noted until the transaction ends. It was not timed.

**Tests.** `handlers_elsewhere_lose_no_update_between_two_of_their_calls`, `test_parallel_calls_lose_no_update_in_a_store_one_hop_away`.
