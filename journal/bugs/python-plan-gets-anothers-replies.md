---
state: fixed
---
# In Python, a plan that had moved to another birth host could be given another plan's replies

A connection kept the replies of its plans by term and sequence number, without the birth host. Since plans move to hot stores, one connection has plans of several hosts, whose numbers can be equal.
One of two such plans could then return the other's replies, or lose its own. The other raised `KeyError` although it had committed.

An independent check of early locks met that in 3 of 753 plans, on a new cluster. The whole id is now the key, as it was in Rust.
The test is `test_plans_whose_ids_differ_only_in_their_birth_hosts_get_their_own_replies`.
