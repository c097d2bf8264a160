---
state: fixed
---
# Parallel calls of one transaction lose an update in a store

Found by an independent check.

**How it showed.** Two calls each took 6 of 10 crates under `get_for_update`. Both committed, and 4 were left.

**Cause.** Locks belong to the transaction.

**Fix.** The store vetoes a call's change to a key that another call has changed since this one last read or scanned it. Running the calls in turn would deadlock a call that comes back to the same store. A call that reads one key and writes another is not checked, since a nested call may rightly change what its caller has read.

**Cost.** One hash-table entry for each key that a call reads or changes, until the transaction ends. It was not timed.

**Test.** `a_call_cannot_write_a_key_that_another_has_changed_since_it_read_it`, `parallel_calls_of_one_transaction_lose_no_update`.

**Since then** [another rule](../parallel-calls.md) has replaced this fix for parallel calls.
