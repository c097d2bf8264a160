---
state: fixed
---
# Parallel calls that read a key and then add or append to it are vetoed

Found by an independent check.

The check for lost updates treated these like a `put`, although they overwrite nothing. For them only a read for update counts now. A handler that checks a bound with a plain `get`, and gives `add` none, is thus not protected from its own transaction.

**Test.** `a_call_cannot_write_a_key_that_another_has_changed_since_it_read_it`.

**Since then** [another rule](../parallel-calls.md) has replaced this fix for parallel calls. This case now commits if the read is for update, or in a retry by `transact`. Otherwise it is vetoed again.
